"""R26: a table loses a row if a cell before its address starts with `#`, as a spreadsheet's `#N/A` does.

Whether the row is lost depends on the row before it. The control has `N/A` and `12` in those cells.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

TABLES = {
    "#N/A in the first row": "host,owner,ip\nweb,#N/A,10.0.0.1\ndb,ann,10.0.0.2\nmail,bob,10.0.0.3\n",
    "#N/A after a gap": "host,owner,ip,note\nweb,ann,10.0.0.1,\ndb,#N/A,10.0.0.2,\nmail,bob,10.0.0.3,x\n",
    "a ticket": "day,ticket,ip,note\nMon,T11,10.0.0.1,\nTue,#12,10.0.0.2,\nWed,T13,10.0.0.3,\n",
}


def case(folder):
    sources = {f"10.0.0.{n}" for n in (1, 2, 3)}
    store, wrong = build(folder, [(at(DAY, 9), src, "10.9.9.9") for src in sorted(sources)]), []
    for name, text in TABLES.items():
        (path := folder / "list.csv").write_text(text.replace("#", "") if CONTROL else text)
        if (got := selected_sources(store, path)) not in (None, sources):
            wrong.append(f"{name} selects {len(got)} of 3")
    return not wrong, "; ".join(wrong) or "every table selects its 3 sources, or is refused"


main(case)
