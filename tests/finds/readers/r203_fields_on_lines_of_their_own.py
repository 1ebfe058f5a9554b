"""R203: a record with each field on its own line loses its range or its mask. The control is a table."""

import json

from lib import CONTROL, hosts, try_files


def lines(form, **fields):
    if CONTROL:
        return f"{','.join(fields)}\n{','.join(fields.values())}\n"
    return "".join(form.format(*field) + "\n" for field in fields.items())


def pairs(**fields):
    """As CloudWatch Logs Insights gives a row."""
    row = fields if CONTROL else [{"field": name, "value": value} for name, value in fields.items()]
    return json.dumps({"results": [row]})


try_files(
    [
        (lines("{:10} : {}", StartRange="10.0.0.5", EndRange="10.0.0.50"), "", hosts(5, 50)),  # Format-List
        (lines("{:5} = {}", first="10.0.0.5", last="10.0.0.50"), "", hosts(5, 50)),  # sqlite3 -line
        (lines("{}: {}", network="10.0.0.0", netmask="255.255.255.0"), "", hosts(0, 255)),  # YAML
        (pairs(start_ip="10.0.0.5", end_ip="10.0.0.50"), "", hosts(5, 50)),
    ]
)
