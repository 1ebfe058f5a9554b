"""R163: on its first day, a flood makes a small tap's other hours quiet. The control has no flood."""

from lib import CONTROL, try_taps

HOURS = [0] * 8 + [50] * 4 + [50 if CONTROL else 20_000] + [50] * 5 + [0] * 6
try_taps([([{"east": HOURS}], []), ([{"east": HOURS, "west": [2000] * 24}], [])])
