"""A morning's hunt: find the day's widest scanner, see who answered it, and what they did next.

Run it as `python examples/morning_hunt.py STORE [DAY]`. It needs the `algebra` extra.
"""

import sys

import hypersum

if len(sys.argv) < 2:
    sys.exit(__doc__)

store = hypersum.open(sys.argv[1])
day = store.day(sys.argv[2] if len(sys.argv) > 2 else store.days()[-1].day)
print(f"{day.manifest.day}, version {day.version}: {day.sum():,} packets")

# Top lists come from the tiles' summaries, so this reads no cells.
scanner = day.top("fan-out", 1)[0].address
scan = day[scanner, :]
print(f"{scanner} reached {scan.nnz:,} addresses")
print("It was active in hours", [hour for hour in range(24) if scan.hour(hour).sum()])
print("Its favourite networks:", scan.rollup(16, 32).sum(axis=0).largest(3))

# A cell of the transpose lies on top of its reply, so `&` keeps the probes that were answered.
answered = (scan.T & day[:, scanner]).sum(axis=1)
print(f"{answered.nnz:,} answered:", [address for address, _ in answered.largest(5)])

# The product joins on the middle address: scanner -> victim -> whoever the victim talked to.
victims = list(answered)
onward = scan[:, victims].logical() @ day.exclude(scanner).logical()
print("Destinations that most victims share:", onward.sum(axis=0).largest(3))

# Pandas takes over once the selection is small.
print(day[victims, :].exclude(scanner).to_pandas().nlargest(5, "packets").to_string(index=False))
