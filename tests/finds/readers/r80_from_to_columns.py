"""R80: two columns such as `ssh_from,ssh_to` are read as ranges, even if one of them is chosen.

With --control they are headed `src` and `dst`.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["10.0.0.5", "10.0.0.77", "100.64.0.1"]
WANTED = {"10.0.0.5"}
LISTS = [
    ("user,ssh_from,ssh_to\nbob,10.0.0.5,192.168.1.9\n", ":ssh_from"),
    ("rule,allow_from,allow_to\n1,10.0.0.5,192.168.1.9\n", ":allow_from"),
    ("nat_from,nat_to\n10.0.0.5,203.0.113.5\n", ""),
]  # Each with its column.
PLAIN = [("user,src,dst\nbob,10.0.0.5,192.168.1.9\n", ":src")]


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
