# R21: One hung disk made `packets`, `drill` and `--tap` wait without a limit

- Found by: an independent tester of the readers and exports.
- How it showed: With one disk of six hung, none of the three ended in 100 s.
- Cause: A job's reply is padded for as long as it runs, and a node didn't report a disk that hangs.
- Fix: That of [C5](C5.md): a node whose disk hangs takes itself down after 10 s, and its jobs then go to others. The bug's script then got all three answers.
- Cost: None.
- Test: `tests/kept/test_hung_disk.py`, which was written after that fix and has not been run without it.
