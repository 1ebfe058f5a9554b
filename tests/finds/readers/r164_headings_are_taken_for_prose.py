"""R164: marked headings are dropped if one has three words. The control has no space after its commas."""

from lib import CONTROL, try_lists

CASES = [
    ("# Name of site, Prefix length, Network\n# ------\noffice, 24, 10.0.0.0\n", 256),
    ("# Prefix length, IP address, Date last seen\n#\n24, 10.0.0.0, May\n32, 10.0.1.7, June\n", 257),
    ("# Network, Number of addresses\n10.0.0.0, 100\n10.0.1.0, 50\n", 150),
]
try_lists([(text.replace(", ", ",") if CONTROL else text, named, True) for text, named in CASES])
