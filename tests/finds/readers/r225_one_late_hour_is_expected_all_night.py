"""R225: one busy hour is expected in all of a tap's nights. In the control, the office leaves on time.

Beside a steady tap, an office usually hears 20 packets an hour at night, and today none.
"""

import sys

from lib import CONTROL, hunted, office

STEADY = [3000] * 24
findings = hunted([[STEADY, office(10 if CONTROL else 11, night=0)], *[[STEADY, office(10, night=20)]] * 3])
sys.exit(1 if any(each["kind"] == "quiet-tap" for each in findings) else 0)
