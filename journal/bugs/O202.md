# O202: what a rival remembered kept a sound majority from starting after a power cut

- **Found by** an independent tester of the operator's tools. It is what the fix of [O173](O173.md) left.
- **How it showed:** Three of five control nodes restarted three times without the rest. One of them went back to an image, and went on with the two that had lagged. After a power cut those three returned, with one node of the lost history. In 90 s there was no halt to restore, and the log said "it needs 3 control nodes whose etcd folders are neither old nor empty".
- **Cause:** `_is_old` in `etcd/gate.py` told whose memory counts by the number of partial starts. A rival with as many of its own passed, and remembered the imaged member at a revision of the lost history.
- **Fix:** A memory is left out if its holder and the judged member each have a named partial start that the other lacks. An onlooker's memory had the same fault, and now keeps the names too.
  This had been put off, since the rival's memory might be the only sign of an old disk. But the judged disk has been through a partial start since they parted, which already outdated such memories. And the gate now decides just as it does while the rival is off.
- **Cost:** None.
- **Test:** `test_what_a_rival_remembers_makes_no_disk_of_the_other_history_old` and the one after it, in `tests/ops/test_etcd_gate.py`.
