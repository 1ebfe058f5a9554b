"""R37: two columns that are headed as the ends of a range, with one more word, select only the ends.

The control heads them `start,end`.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

HOSTS = range(1, 255)
# Each list, its control, and the numbers of the hosts that both name.
LISTS = [
    ("dhcp_start,dhcp_end\n10.0.0.50,10.0.0.99\n", "start,end\n10.0.0.50,10.0.0.99\n", range(50, 100)),
    ("First usable,Last usable\n10.0.0.1,10.0.0.254\n", "start,end\n10.0.0.1,10.0.0.254\n", range(1, 255)),
    (
        "Scope Start,Scope End\n10.0.0.10,10.0.0.19\n10.0.0.20,10.0.0.29\n10.0.0.30,\n",
        "start,end\n10.0.0.10,10.0.0.19\n10.0.0.20,10.0.0.29\n10.0.0.30,\n",
        range(10, 31),
    ),
    (
        '{"lease_start": "10.0.0.50", "lease_end": "10.0.0.99"}',
        '{"start": "10.0.0.50", "end": "10.0.0.99"}',
        range(50, 100),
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
