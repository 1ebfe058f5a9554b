# The large site

## The questions

One node has held 80 million cells under live taps on one machine. 256 such nodes need a terabyte of memory and five of disk, so these need separate machines:

1. Is a day of 20 billion cells counted right, beside 30 months of days?
2. With 300 live taps at that site's rate, how old is `--so-far` and how long is the close, when each round waits for the slowest of 251 owners?
3. What do questions take at that size?

The smallest cluster that answers them has the site's 256 cores, and about 30 more for the taps.
