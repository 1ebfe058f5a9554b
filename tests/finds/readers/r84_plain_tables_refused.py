"""R84: plain inventories are refused, for one number among words or for a subnet beside the chosen column.

With --control they have neither.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["10.0.0.8", "10.0.0.9", "10.0.0.11", "10.0.0.77"]
WANTED = {"10.0.0.8", "10.0.0.9", "10.0.0.11"}
LISTS = [
    ("ip,name,room\n10.0.0.8,printer,30\n10.0.0.9,desk,lobby\n10.0.0.11,screen,hall\n", ""),
    (
        "hostname,ip,subnet,mask\nh8,10.0.0.8,10.0.0.0,255.255.255.0\nh9,10.0.0.9,10.0.0.0,255.255.255.0\nh11,10.0.0.11,10.0.0.0,255.255.255.0\n",
        ":ip",
    ),
]  # Each with its column.
PLAIN = [
    ("ip,name,room\n10.0.0.8,printer,attic\n10.0.0.9,desk,lobby\n10.0.0.11,screen,hall\n", ""),
    (
        "hostname,ip,mask\nh8,10.0.0.8,255.255.255.0\nh9,10.0.0.9,255.255.255.0\nh11,10.0.0.11,255.255.255.0\n",
        ":ip",
    ),
]


def case(folder):
    store = build(folder, [(at(DAY, 1, n), source, "192.0.2.1") for n, source in enumerate(SOURCES)])
    wrong = []
    for text, column in PLAIN if CONTROL else LISTS:
        (listed := folder / "list.txt").write_text(text)
        found = selected_sources(store, f"{listed}{column}")
        if found != WANTED:
            wrong.append(f"{text.splitlines()[0]!r} {f'selects {sorted(found)}' if found else 'is refused'}")
    return not wrong, "; ".join(wrong) or "each list is read rightly"


main(case)
