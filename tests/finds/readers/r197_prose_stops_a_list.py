"""R197: a sentence in a remark, or a key beside a feed's entries, stops the list. The control has neither."""

import json

from lib import CONTROL, try_lists

ADDRESSES = [f"10.0.0.{n}" for n in range(1, 200, 7)]
cases = [
    ("# One IP, CIDR, or range per line\n", "{},ssh\n"),
    ("# Compiled from several sources, free to use\n", "{}\t3\n"),
]
texts = [("" if CONTROL else remark) + "".join(map(row.format, ADDRESSES)) for remark, row in cases]
for about in {"range": "24h"}, {"types": ["ip", "cidr"]}:
    texts.append(json.dumps(({} if CONTROL else about) | {"ips": ADDRESSES}))
try_lists([(text, len(ADDRESSES), False) for text in texts])
