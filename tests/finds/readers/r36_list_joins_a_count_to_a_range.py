"""R36: in a list, an address, a dash and the next column's number are read as a short range.

The lines are those of a tally, and of a table that writes an empty cell as a dash. The control has no dashes.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

LISTS = {
    "a tally": "10.0.0.1 - 25 attempts\n10.0.0.30 - 38 attempts\n",
    "a table": "address    user  port\n10.0.0.1   -     22\n10.0.0.30  ann   22\n",
}


def case(folder):
    store, wrong = build(folder, [(at(DAY, 9), f"10.0.0.{n}", "10.9.9.9") for n in range(1, 41)]), []
    for name, text in LISTS.items():
        (path := folder / "list.txt").write_text(text.replace("-", "x") if CONTROL else text)
        if (got := selected_sources(store, path)) not in (None, {"10.0.0.1", "10.0.0.30"}):
            wrong.append(f"{name} of 2 addresses selects {len(got)}")
    return not wrong, "; ".join(wrong) or "each list selects its 2 sources, or is refused"


main(case)
