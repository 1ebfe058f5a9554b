"""R165: headings such as `#Name,Length,Network` are lost in several places. The control drops their marks."""

import re

from lib import CONTROL, try_lists

CASES = [
    ("# ip,hits\n10.0.0.7,5\n# network,prefix_length\n10.0.1.0,24\n", 257),
    ("#Name,Length,Network,Comment\noffice,24,10.0.0.0\n", 256),
    ("#Name,Length,Network\noffice,24,10.0.0.0,first floor\n", 256),
    ("Site inventory,,2026-12-01\n#Name,Length,Network\noffice,24,10.0.0.0\n", 256),
    ("// Name,Length,Network\noffice,24,10.0.0.0\n", 256),
]
try_lists([(re.sub("(#|//) ?", "", text) if CONTROL else text, named, True) for text, named in CASES])
