"""R227: a chosen key still takes both ends of a link, where either is meant. The control has one end."""

import json

from lib import CONTROL, try_files

cases = []
for first, second in ("src_endpoint", "dst_endpoint"), ("attacker", "victim"):
    event = {first: {"ip": "10.0.0.1"}} | ({} if CONTROL else {second: {"ip": "10.0.0.2"}})
    cases.append((json.dumps(event), ":ip", ["10.0.0.1"]))
try_files(cases)
