"""R250: a lined-up table of leases is refused as labels. `--control` takes the space out of a heading."""

from lib import CONTROL, try_files

UNTIL = "valid_until" if CONTROL else "valid until"
LEASES = f"""\
MAC                IP              hostname       {UNTIL}         manufacturer
===============================================================================================
00:11:22:33:44:55  10.0.0.1        web            2027-01-04 10:00:00 Dell Inc.
00:11:22:33:44:56  10.0.0.7        db             2027-01-04 10:00:00 -NA-
"""

try_files([(LEASES, "labels", ["web"])], may_refuse=False)
