"""Draw a day's five distributions with their fits, and how the quantities grow with the size of a window.

Run it as `python examples/distributions.py STORE DAY FILE.png`. It needs matplotlib.
"""

import sys

import matplotlib.pyplot as plt
import numpy as np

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

# Windows of 2^10, 2^11 ... packets. Only the last eleven sizes that the busiest tap fills are drawn.
busiest = max(sum(tap.packets) for tap in day.manifest.taps.values())
windows = day.windows([2**power for power in range(10, min(busiest.bit_length(), 28))][-11:])
sizes = sorted({window.window for window in windows})
panel = panels.flat[-1]
for name in "n_links", "n_sources", "n_destinations", "max_fan_out", "max_fan_in":
    means = [np.mean([getattr(w.stats, name) for w in windows if w.window == size]) for size in sizes]
    exponent = np.polyfit(np.log(sizes), np.log(means), 1)[0]
    panel.loglog(sizes, means, "o-", label=f"{name} ~ N^{exponent:.2f}")
    print(f"{name} grows as N^{exponent:.2f}, to {means[-1]:,.0f} in {sizes[-1]:,} packets")
panel.set(title="mean of constant-packet windows", xlabel="packets in a window, N")
panel.legend()
figure.savefig(sys.argv[3])
