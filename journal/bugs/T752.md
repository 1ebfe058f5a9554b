# T752: A second signal drops the last chunk that `send -` has read

- **Found by** a tester's lead, and then reproduced with a real `send -` and a steady writer.
- **How it showed:** In one of eight runs, 620 bytes had left the pipe and were not in the kept file.
- **Promise:** docs/taps.md says that after a second signal, or when `send` gives up, what was read is left in `$TMPDIR`.
- **Cause:** Reading a chunk and writing it to that file were two steps. The process could end between them, or a failed upload could close the file.
- **Fix:** They are one step under the file's lock, which reads nothing once the file is closed. A second signal ends the reading, and waits up to three seconds for that lock.
- **Cost:** None. SIGKILL can still come between the two system calls, and loses that chunk with what is still in the pipe.
- **Tests:** The last two of `tests/client/test_pipes.py`.
- **Rerun:** With the fix, nothing was missing in 30 runs.
