# L701: A followed restart is refused after an earlier overlap of five minutes

- **Found by** the recorded check, once. Release 0.8.0 has it too.
- **How it showed:** Three files of one tap overlapped by five minutes and by ten seconds. The third was refused for sharing packets with the second.
- **Cause and fix:** It went with the change that fixed [P624](P624.md), or another of this release. The same files, in 300 random series of appends, were refused 182 times by release 0.8.0 and never now. The cause wasn't traced further.
- **Test:** `test_two_restarts_with_a_short_file_between_them_count_once` in `tests/client/test_rotating_writers.py`.
