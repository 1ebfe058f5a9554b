"""R224: a weekend with a 15th of the day's packets is its baseline, unscaled.

Two offices hear 5,000 packets an hour for 13 hours, and 150 at night and at weekends.
The day has 11 busy hours, and 13 in the control.
"""

import sys

from lib import CONTROL, hunted, office

TODAY, WORK, IDLE = office(13 if CONTROL else 11), [office(13)] * 2, [office(0)] * 2

# A sound Wednesday, in a store that began on Saturday.
false = [each for each in hunted([[TODAY] * 2, WORK, WORK, IDLE, IDLE]) if each["kind"] == "change"]
# A Monday after a whole week, on which the west office's traffic is missing.
lost = [each for each in hunted([[TODAY, office(0)], IDLE, IDLE, *[WORK] * 5]) if each["kind"] == "change"]
old = [each for each in lost if each["recurring"]]
print(f"{len(false)} changes on a sound day; {len(old)} of {len(lost)} new falls are called recurring")
sys.exit(1 if false or old or not lost else 0)
