"""R27: entries at the top of a list are passed over as titles, though the same lines are read or refused
lower down.

The control puts those lines last.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

# A heading, the lines that name 10.0.0.2, and a line that names 10.0.0.1.
LISTS = {
    "a starred range": ("net,name\n", "10.*,all\n", "10.0.0.1,web\n"),
    "a short prefix": ("net,name\n", "10.0/16,all\n", "10.0.0.1,web\n"),
    "a URL": ("", "http://10.0.0.2/x\n", "10.0.0.1\n"),
    "a zero-width space": ("", "\N{ZERO WIDTH SPACE}10.0.0.2\n", "10.0.0.1\n"),
    "a name before the address": ("", "db 10.0.0.2\n", "10.0.0.1,10.0.0.1\n"),
}


def case(folder):
    sources = {"10.0.0.1", "10.0.0.2"}
    store, wrong = build(folder, [(at(DAY, 9), src, "10.9.9.9") for src in sorted(sources)]), []
    for name, (heading, odd, plain) in LISTS.items():
        (path := folder / "list.txt").write_text(heading + (plain + odd if CONTROL else odd + plain))
        if selected_sources(store, path) not in (None, sources):
            wrong.append(name)
    return not wrong, f"entries that were dropped without a word: {', '.join(wrong) or 'none'}"


main(case)
