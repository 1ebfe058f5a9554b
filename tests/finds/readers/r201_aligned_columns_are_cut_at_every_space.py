"""R201: columns that are lined up with spaces or tabs are counted wrongly. The control has commas."""

import re

from lib import CONTROL, hosts, try_files

CASES = [
    ("prefix       name           vlan\n10.0.0.0/24  Guest network  100\n", "labels", ["Guest network"]),
    ("prefix       site      name\n10.0.0.0/24  New York  lab\n", "labels", ["lab"]),
    ("prefix\t\tname\towner\n10.0.0.0/24\tlab\tBob\n", "labels", ["lab"]),
    ("time\t\tsrc\t\tdst\n10:00:00\t10.0.0.1\t10.0.1.7\n", ":src", hosts(1, 1)),
    (
        "rule     src       dst\nweb      10.0.1.8  10.0.0.1\nold web  10.0.1.7  10.0.0.2\n",
        ":dst",
        hosts(1, 2),
    ),
]
try_files([(re.sub(r"\t+|  +", ",", text) if CONTROL else text, *rest) for text, *rest in CASES])
