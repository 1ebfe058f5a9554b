"""R82: the networks of a registry's delegation file, which gives their sizes, are read as single addresses.

With --control the same networks are prefixes.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["1.0.0.0", "1.0.0.9", "1.0.3.9", "1.0.9.9"]
WANTED = {"1.0.0.0", "1.0.0.9", "1.0.3.9"}
LISTS = [
    ("apnic|AU|ipv4|1.0.0.0|256|20110811|assigned\napnic|CN|ipv4|1.0.2.0|512|20110414|allocated\n", ""),
    ("1.0.0.0,256\n1.0.2.0,512\n", ""),
]  # Each with its column.
PLAIN = [("apnic|AU|ipv4|1.0.0.0/24|20110811|assigned\napnic|CN|ipv4|1.0.2.0/23|20110414|allocated\n", "")]


def case(folder):
    store = build(folder, [(at(DAY, 1, n), source, "192.0.2.1") for n, source in enumerate(SOURCES)])
    wrong = []
    for text, column in PLAIN if CONTROL else LISTS:
        (listed := folder / "list.txt").write_text(text)
        found = selected_sources(store, f"{listed}{column}")
        if found != WANTED and (CONTROL or found is not None):
            wrong.append(f"{text.splitlines()[0]!r} {f'selects {sorted(found)}' if found else 'is refused'}")
    return not wrong, "; ".join(wrong) or "each list is read rightly or refused"


main(case)
