# J19: the coordinator is nearly saturated at 2,000 simulated nodes

Status: what broke a promise is fixed. The share of a core is a matter of speed, and stays.

- **Found by** a review of the project's own records.
- **How it shows:** It used 98% of its core while 40 taps sent every 5 s, without TLS or HTTP. Repairing a zone cost it 104 s of CPU. See [the control plane](../control-plane.md).
- **Cause:** Half of that share is one audit, which runs on the coordinator's one core.
- **Fix:** A busy coordinator breaks no promise as long as work goes on. It did break one, since it lost its term and stopped taking connections, and [that is fixed](../overload.md). Among 60 nodes, a coordinator with about a fifteenth of a core then kept its term through a backlog, and the day closed with right answers. Its work was not made smaller, nor measured again.
- **Test:** `tests/simulation/test_starved_coordinator.py` counts terms and repeated requests, and `tests/upload/test_accepting.py` turns of the loop. One machine can't run 2,000 real nodes, and a share of a core depends on the machine. `python -m bench.control_plane --nodes 2000` measures it with stand-ins.
- **Expected failure:** `test_a_backlog_on_2000_simulated_nodes_takes_under_a_third_of_the_coordinators_core`, in `tests/cluster/test_open_days.py`, holds that benchmark to the target of 0.3. It runs only with `--runxfail`, and then failed with 0.66 on a busy machine.
  It can't be strict, since CPU time depends on the processor. Nor does a count stand in for it: no number of calls corresponds to 0.3 of a core. A count of the blobs that audits compare after one more file was tried. Routine audits visit every section in turn by design, and with those put off it was 0 for any size of day.
- **Left to try:** Only speed work: see [the coordinator's work](../coordinator-work.md).
- **In 0.7.0:** Among 2,000 real nodes it had 0.34 to 0.39 of its core when idle, and 0.44 in a backlog, in which its machine had no idle time. See [the runs on separate machines](../thousand-machines.md).
