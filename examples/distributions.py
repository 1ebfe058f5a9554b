"""Draw a day's five distributions with their fits, and how the quantities grow with the packets added.

Run it as `python examples/distributions.py STORE DAY FILE.png`. It needs matplotlib.
"""

import sys

import matplotlib.pyplot as plt

import hypersum

if len(sys.argv) != 4:
    sys.exit(__doc__)

day = hypersum.open(sys.argv[1]).day(sys.argv[2])
figure, panels = plt.subplots(2, 3, figsize=(13, 8), layout="constrained")

for panel, (name, found) in zip(panels.flat, day.distributions().items(), strict=False):
    lows, _, counts = zip(*found.bins, strict=True)
    panel.loglog(lows, counts, "o", label="seen", nonpositive="mask")
    panel.set(title=name, xlabel="value, in bins of powers of two", ylabel="count")
    if found.alpha is not None:
        panel.loglog(lows, found.expected, label=f"alpha {found.alpha}, delta {found.delta}, KS {found.ks}")
        print(f"{name}: alpha {found.alpha}, KS {found.ks}, truncated at {found.truncated_at:,}")
    panel.legend()

sums = [day.hour(range(hours)).stats() for hours in (1, 2, 4, 8, 16, 24)]
panel = panels.flat[-1]
for name in "n_links", "n_sources", "n_destinations", "max_fan_out", "max_fan_in":
    panel.loglog([each.n_packets for each in sums], [getattr(each, name) for each in sums], "o-", label=name)
panel.set(title="the first 1 to 24 hours", xlabel="packets")
panel.legend()
figure.savefig(sys.argv[3])
