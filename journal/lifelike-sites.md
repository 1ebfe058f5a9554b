# A lifelike profile for `generate`

**Problem.** `hunt` was tuned on traffic in which none of 11.6 million links had a reverse, and which had no working hours and no periodic clients. On a two-way network it listed 351 findings on a quiet day.

**Decision.** A second profile, and no change to the first: a test holds the backbone's bytes to the digest that 0.6.0 gives.

| Choice | Why |
| --- | --- |
| Size is a number of offices, of about a million packets each | Stretching one office would give a day of 60 billion packets a few thousand hosts. With offices, hosts and links grow with the day, and an incident keeps its size, which is what made `hunt` blind at full size |
| Five minutes of a tap are drawn at once, over all its offices | Drawing an office's whole day was simpler, but each five-minute file of a large tap would draw 1,500 whole days. The price is about 1.4 s for each tap of a small day |
| Habits are hashes of the seed and the host, and whims add the day | Any slot of any day can be made alone, so `--part` works and history needs no state |
| Each incident has its own random numbers, and only adds traffic | The same day with and without it differs in nothing else, so a test can tell a miss from noise |
| The routine imitates each incident | Backups are uploads, devices are beacons, and the monitor sweeps. Rules that find incidents only by their shape fail here |

Ten offices gave 10.08 million packets in 584,000 cells on a Monday. One core makes about a million packets a second. The busiest slot of a full day's busiest taps, 38 million packets during the backups, took 36 s and 2.1 GB.

**What it lacks.** Sequence numbers and checksums are noise, so Wireshark sees retransmissions. No incident crosses midnight, and nothing falls silent. Each packet is seen by one tap. There is no address translation, and hosts keep their addresses. A real office sends a hundred times as many packets.
