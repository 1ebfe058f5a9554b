"""R228: wrapped cells lose their extents if the row is wrapped too. In the control it is a bare array."""

import json

from lib import CONTROL, hosts, try_files

CELLS = [{"v": "10.0.0.0"}, {"v": "10.0.0.255"}]
try_files([(json.dumps({"rows": [CELLS if CONTROL else {"f": CELLS}]}), "", hosts(0, 255))])
