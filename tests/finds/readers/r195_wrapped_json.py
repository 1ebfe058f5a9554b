"""R195: JSON still loses extents. The control has the same entries as plain objects."""

import json

from lib import CONTROL, try_lists

ENDS, NETWORK = {"ip_from": "10.0.0.5", "ip_to": "10.0.0.20"}, {"network": "10.0.0.0", "prefix_length": "24"}


def dynamo(row):
    return {"Items": [{key: {"S": value} for key, value in row.items()}]}


def athena(row):
    return {"Rows": [{"Data": [{"VarCharValue": cell} for cell in cells]} for cells in (row, row.values())]}


def bigquery(row):
    fields, cells = [{"name": key} for key in row], [{"v": value} for value in row.values()]
    return {"schema": {"fields": fields}, "rows": [{"f": cells}]}


def plurals(row):
    return {f"{key}s": [value] for key, value in row.items()}


cases = [
    (dynamo, ENDS, 16),
    (dynamo, {"base": "10.0.0.0", "length": "24"}, 256),
    (athena, NETWORK, 256),
    (bigquery, ENDS, 16),
    (plurals, NETWORK, 256),
]
try_lists([(json.dumps([row] if CONTROL else wrap(row)), named, True) for wrap, row, named in cases])
