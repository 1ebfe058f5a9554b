"""R168: a name with `::`, or a rack's place, stops a list despite its heading. The control has neither."""

from lib import CONTROL, try_lists

CASES = [
    ('[{"ip": "10.0.0.7", "cpe": ["cpe:/o:microsoft:windows_10::~~~~x64~"]}]', 1),
    ("IP,Rack\n10.0.0.7,3/8\n10.0.0.9,3/9\n", 2),
]
try_lists([(text.replace("::", ":").replace("/8", "/7") if CONTROL else text, n, False) for text, n in CASES])
