"""R190: JSON loses lengths that are in arrays or in objects of their own. The control has plain records."""

import json

from lib import CONTROL, try_lists

DOCUMENTS = [
    {"network": ["10.0.0.0"], "prefix_length": [24]},
    {"ip": ["10.0.0.0", "10.0.0.128"], "prefix_length": [25, 25]},
    {"values": [["Name", "Prefix length", "Network"], ["office", "24", "10.0.0.0"]]},
    {"columns": ["name", "prefix_length", "network"], "data": [["office", 24, "10.0.0.0"]]},
    [{"network": {"S": "10.0.0.0"}, "prefix_length": {"N": "24"}}],
    [{"network": {"value": "10.0.0.0"}, "prefix_length": {"value": 24}}],
    [{"network": "10.0.0.0", "prefix_length": {"$numberInt": "24"}}],
]
PLAIN = [[{"network": "10.0.0.0", "prefix_length": 24}]]
try_lists([(json.dumps(document), 256, not CONTROL) for document in (PLAIN if CONTROL else DOCUMENTS)])
