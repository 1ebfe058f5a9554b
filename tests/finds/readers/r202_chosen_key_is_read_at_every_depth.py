"""R202: a chosen key of JSON also selects the keys of that name in inner objects. The control has none."""

import json

from lib import CONTROL, hosts, try_files


def alert(name, src, dst):
    """As in Suricata's log, where a flow's ends are those of its first packet."""
    inner = {} if CONTROL else {"src_ip": src, "dest_ip": dst}
    return json.dumps({"event_type": "alert", "src_ip": "10.0.0.1", "dest_ip": "10.0.1.7", name: inner})


try_files(
    [
        (alert("flow", "10.0.1.7", "10.0.0.1"), ":src_ip", hosts(1, 1)),
        (alert("tunnel", "10.0.1.20", "10.0.1.21"), ":src_ip", hosts(1, 1)),
    ]
)
