"""R81: an address that follows a name in its cell is dropped, if the next cell has another.

With --control the line has no name.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["10.0.0.1", "10.1.0.7", "10.2.0.1"]
WANTED = {"10.0.0.1", "10.1.0.7"}
LISTS = [
    ("Scanners: 10.0.0.1, 10.1.0.7\n", ""),
    ("AllowedIPs = 10.0.0.0/24, 10.1.0.0/24\n", ""),
    ("SCANNERS=10.0.0.1,10.1.0.7\n", ""),
    ("ipvar HOME_NET [10.0.0.0/24,10.1.0.0/24]\n", ""),
]  # Each with its column.
PLAIN = [("10.0.0.1, 10.1.0.7\n", "")]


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
