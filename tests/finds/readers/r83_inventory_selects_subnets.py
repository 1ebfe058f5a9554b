"""R83: an inventory with a column of host names still selects whole subnets under some headings.

With --control the headings are `hostname,ip,netmask`.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["10.0.0.5", "10.0.0.77"]
WANTED = {"10.0.0.5"}
LISTS = [
    ("hostname,eth0,eth0_netmask\nweb,10.0.0.5,255.255.255.0\n", ""),
    ("Device,Mgmt,Mgmt Mask\nweb,10.0.0.5,255.255.255.0\n", ""),
    ("Hostname,Management Network IP,Netmask\nweb,10.0.0.5,255.255.255.0\n", ""),
    ("hostname,network_ip,prefix\nweb,10.0.0.5,24\n", ""),
]  # Each with its column.
PLAIN = [("hostname,ip,netmask\nweb,10.0.0.5,255.255.255.0\n", "")]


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
