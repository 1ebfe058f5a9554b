"""R38: a length, a mask or a range's end beside an address is dropped without a word.

The control writes each as a prefix or a range.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

HOSTS = range(256)
# Each list, its control, and the numbers of the hosts that both name.
LISTS = [
    ("10.0.0.0 (/24)\n", "10.0.0.0/24\n", range(256)),
    ("10.0.0.1 - .20\n", "10.0.0.1-20\n", range(1, 21)),
    ("Start IP,End IP\n10.0.0.1,20\n", "Start IP,End IP\n10.0.0.1,10.0.0.20\n", range(1, 21)),
    ("network,netmask\n10.0.0.0,ffffff00\n", "network,netmask\n10.0.0.0,255.255.255.0\n", range(256)),
    ("start,count\n10.0.0.0,256\n", "start,end\n10.0.0.0,10.0.0.255\n", range(256)),
    ('{"net": ["10.0.0.0", "255.255.255.0"]}', '{"net": ["10.0.0.0/24"]}', range(256)),
    ('{"range": ["10.0.0.0", "10.0.0.255"]}', '{"range": ["10.0.0.0-10.0.0.255"]}', range(256)),
    (
        '{"start": {"ip": "10.0.0.5"}, "end": {"ip": "10.0.0.9"}}',
        '{"start": "10.0.0.5", "end": "10.0.0.9"}',
        range(5, 10),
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
