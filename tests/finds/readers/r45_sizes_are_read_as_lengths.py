"""R45: a column headed `size`, with numbers of addresses, is read as lengths or passed over.

The control gives lengths under `prefix_length`.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

HOSTS = range(256)
# Each list, its control, and the numbers of the hosts that both name.
LISTS = [
    (
        "network,size\n10.0.0.0,16\n10.0.0.64,32\n",
        "network,prefix_length\n10.0.0.0,28\n10.0.0.64,27\n",
        [*range(16), *range(64, 96)],
    ),
    ("network,size\n10.0.0.0,256\n", "network,prefix_length\n10.0.0.0,24\n", range(256)),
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
