"""R206: rows of wrapped cells with no headings lose their extents. The control has bare cells."""

import json

import lib
from lib import hosts, try_files

IS_BARE, lib.CONTROL = lib.CONTROL, False


def records(*cells):
    """As the Data API of Amazon RDS gives a row."""
    row = cells if IS_BARE else [{"stringValue" if isinstance(c, str) else "longValue": c} for c in cells]
    return json.dumps({"records": [row]})


try_files(
    [
        (records("10.0.0.0", "10.0.0.255"), "", hosts(0, 255)),
        (records("10.0.0.0", 24), "", hosts(0, 255)),
    ]
)
