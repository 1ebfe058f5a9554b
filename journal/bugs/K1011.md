# K1011: a file was acknowledged with its copies on two machines

- **Found by:** the project's own review. It was a known issue of 0.10.0.
- **How it showed:** With one of three machines away, a file's three copies went to the nodes of the other two, and its tap removed it. The loss of those two lost the file, although the README says that it outlasts any two of three or more.
- **Cause:** A choice, made so that uploads went on during an outage: see [machines](../machines.md). A sender that couldn't reach one machine had the same effect.
- **Fix:** `Layout.may_acknowledge` wants three machines wherever the cluster has three. The coordinator offers no other placement, a standing one lapses, and the node that assembles an upload checks it again.
- **Cost:** Three machines with several nodes each now take no upload while one is off, as three single nodes never did. That includes each restart of a machine. `cluster wait --may-stop` refuses a zone that would leave fewer than three. Reading and publishing go on, and four machines lose nothing.
- **Not changed then:** Two machines still acknowledged on one, and the journal may share machines: see [N1202](N1202.md).
- **Test:** `tests/placement/test_shared_machines.py::test_a_file_waits_while_one_of_three_machines_is_off`, and the test of an unreachable machine beside it.
