"""R194: a small tap has a backup on all nights but one, and is then quiet in all its other hours."""

from lib import CONTROL, try_taps

backup = [20_000 if hour == 2 else 50 for hour in range(24)]
days = backup, backup if CONTROL else [50] * 24, backup, backup
try_taps([([{"east": east, "west": [2000] * 24} for east in days], [])])
