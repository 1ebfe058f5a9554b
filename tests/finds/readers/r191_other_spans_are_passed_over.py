"""R191: spans of octets under `Range` are passed over in other spellings. The control has `10-50`."""

from lib import CONTROL, try_lists

CASES = [('"10-50,60-70"', 52), ("10..50", 41), ("Oct-50", 41)]
try_lists([(f"IP,Range\n10.0.0.0,{'10-50' if CONTROL else cell}\n", named, True) for cell, named in CASES])
