# C24: One slow clock has a replaced version deleted at once

Status: open. Rank 2, loss.

An independent tester of the cluster's core found it.

- Promise: OPS-6 and OPS-7. No one machine's clock causes a deletion, and a replaced version stays for `keep_versions_s`.
- Shows: one of three nodes had its clock two hours behind. The coordinator died, and the day was rebuilt meanwhile. Within 6 s of the third node's return, version 1 had expired, though it was to be kept for an hour.
- Cause: in a new term with no majority of clocks, `Clock.settle` (`control/clock.py`) takes `median_low`, which of two clocks is the slower. Nothing expires until the clocks agree, but times are still written down.
  So the new snapshot's `committed_s` is two hours old, and `Day.pruned` acts on it as soon as they do agree. By the code, the same time gives `requested_s`, `first_received_s` and the manifest's `created_s`, which decides the note on a day that was published before its end.
- Suggested fix: until the clocks agree, write down the latest time that any node tells, for all times from which something later expires or falls due. Or mark such times, and set them again when the clocks first agree.
- Script: `tests/finds/core/c24_one_slow_clock_deletes_version.py`, 30 s, with libfaketime. It showed in 3 runs of 3, and the control gave 0.
