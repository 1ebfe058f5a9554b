# C407: With a machine away, a re-send or a compaction replaces safer copies

- **Found by** an independent tester of the core, by reading. Both were then reproduced with real nodes on a simulated network, and not with separate processes.
- **How it showed:** Three machines have two nodes each, and a capture has a copy on each machine. One is switched off. The file is sent again, or its appends are compacted. The day then names only the new copies, which lie on two machines, so their loss would take packets that were acknowledged with every machine up.
- **Promise:** README.md says that an acknowledged capture outlasts any two machines.
- **Cause:** A re-send replaced any capture that lacked a copy on a node that answers, and a compaction was checked by node. Neither asked whether the new copies share a machine.
- **Fix:** No compaction begins while too few machines are up, and one whose copies share a machine is dropped. A re-send whose copies share a machine judges the old ones only on the machines that it has reached itself.
- **Cost:** In a cluster of two or three machines, appends wait for their compaction until the machine is back, or is drained.
- **Test:** `test_appends_are_compacted_only_once_the_machine_is_back` and the two tests of a file that is sent again, in `tests/placement/test_captures_stay_apart.py`.
