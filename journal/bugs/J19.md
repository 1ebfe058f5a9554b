# J19: the coordinator is nearly saturated at 2,000 simulated nodes

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** It used 98% of its core while 40 taps sent every 5 s, without TLS or HTTP. Repairing a zone cost it 104 s of CPU. See [the control plane](../control-plane.md).
- **Cause:** Half of that share is one audit, which runs on the coordinator's one core.
- **Fix:** None. It needs work on speed, and this release has none. It has not been measured again.
- **Test:** None. One machine can't run 2,000 real nodes, and a share of a core depends on the machine. `python -m bench.control_plane --nodes 2000` measures it with stand-ins.
- **In 0.7.0:** Among 2,000 real nodes it had 0.34 to 0.39 of its core when idle, and 0.44 in a backlog, in which its machine had no idle time. See [the runs on separate machines](../thousand-machines.md).
