"""R40: a remark on one line of a quoted cell drops the addresses on the cell's later lines.

The control has no remark.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

HOSTS = range(1, 5)
# Each list, its control, and the numbers of the hosts that both name.
LISTS = [
    (
        'name,ips\nweb,"10.0.0.1 # old\n10.0.0.2"\ndb,10.0.0.3\n',
        'name,ips\nweb,"10.0.0.1\n10.0.0.2"\ndb,10.0.0.3\n',
        [1, 2, 3],
    ),
]


def case(folder):
    store = build(folder, [(at(DAY, 1, n), f"10.0.0.{n}", "10.9.9.9") for n in HOSTS])
    wrong = []
    for text, control, named in LISTS:
        (listed := folder / "list.txt").write_text(text := control if CONTROL else text)
        found = selected_sources(store, listed)
        if (found is not None or CONTROL) and found != {f"10.0.0.{n}" for n in named}:
            wrong.append(f"{text!r} selects {len(found or ())} for {len(named)}")
    return not wrong, "; ".join(wrong) or "each list is read rightly, or refused"


main(case)
