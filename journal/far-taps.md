# A far tap on a link that loses packets

**Problem.** Uploads had been timed at 80 ms, but never with loss. **Roofline.** A stream that halves its window at each loss gets about 0.3 MB/s at 80 ms and 0.5%, whatever the link could carry.

`experiments.far_link` joins a one-core tap to nine nodes by a link of 200 Mbit/s, with 80 ms, and 0.5% lost each way. The machine's kernel has no netem, so a Python thread delays the packets.
The floor sends the file once over six streams, with the tap's default congestion control. A namespace there may only default to Reno or BBR, so Reno stands in for Cubic, which is Linux's usual one.
Each figure is one run, on a busy machine.

| The tap's default | File, MB | Floor, s | Before, s | Times the file | After, s | Times the file |
| --- | --- | --- | --- | --- | --- | --- |
| Reno | 15 | 8.2, 10.9 | 13.7 | 1.04 | 3.0 | 1.56 |
| Reno | 51 | 29.5, 33.3 | 42.4 | 1.04 | 4.8 | 1.04 |
| BBR | 237 to 249 | 11.7 to 13.2 | 18.2, 15.8 | 1.31, 1.13 | 15.3, 13.8, 15.1 | 1.04 |
| BBR | 0.1; 2.5 | 0.9; 1.1 | 1.05; 1.6 | 3.1 | | |

- **A sender that is over 20 ms away asks for BBR** on its uploads' sockets. That is the gain of the first two rows. Any user may, once the module is loaded.
- **Streams share such a link unevenly.** One shard took 10 s while its neighbours took 3, and was sent again to a spare. A far sender now gives a straggler 15 s of slack. A silent node is left as soon as before, but a slow one costs it more.
- **It leaves parity to nodes unless nearly all are busy.** With nine nodes, the share that was idle hovered at the usual limit of 70%. These two changes were not timed apart.

In one series the machine's load rose to 200. There 249 MB took 21.9 s, and the next upload had met a silent node when the run's time limit ended it. That didn't recur.
