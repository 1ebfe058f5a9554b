"""R226: a record whose end comes before its start is two hosts. The control has them on one line."""

from lib import CONTROL, hosts, try_files

FIELDS = '[{"field": "end_ip", "value": "10.0.0.50"}, {"field": "start_ip", "value": "10.0.0.5"}]'
TEXTS = ["end,start\n10.0.0.50,10.0.0.5\n"] if CONTROL else ["end: 10.0.0.50\nstart: 10.0.0.5\n", FIELDS]
try_files([(text, "", hosts(5, 50)) for text in TEXTS])
