"""R222: a log of sessions is refused as a range. In the control, both events are starts."""

from lib import CONTROL, try_files

SECOND, HOSTS = "Start" if CONTROL else "Stop", ["10.0.0.5", "10.0.0.9"]
RADIUS = f"username,framedipaddress,acctstatustype\nann,10.0.0.5,Start\nbob,10.0.0.9,{SECOND}\n"
EVENTS = f'{{"ip": "10.0.0.5", "event": "Start"}}\n{{"ip": "10.0.0.9", "event": "{SECOND}"}}\n'
cases = [(RADIUS, "", HOSTS), (RADIUS, ":framedipaddress", HOSTS), (EVENTS, ":ip", HOSTS)]
try_files(cases, may_refuse=False)
