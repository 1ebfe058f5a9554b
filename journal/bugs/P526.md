# P526: An overlap of one mirrored packet counts twice, though the later file stamped it first

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps with `-G` overlapped on a quiet link that has each packet twice. The old one's last two records were the first two of a file of the new one, which stamped the first 5 µs earlier. A cluster and `build` both published two packets too many, with no message. Three other mirrored taps gained two packets only under a watcher, probably since an append ended there. It is a variant of the fixed part of [T428](T428.md). Release 0.7.0 has it too.
- **Promise:** One packet will do for an overlap if the file that begins with it stamped it first (docs/captures.md).
- **Cause:** `Matching.is_telling` in `plan/matching.py` tries `_steps_back` only for exactly one pair. Two pairs need two different frames.
- **Suggested fix:** Apply that rule to up to `MIRRORED` pairs of one frame.
- **Fix:** One frame that is no flood's will do. A rotation between its copies is ruled out as for any other run: the stamps differ by at most half the run's length.
- **Test:** `test_an_overlap_of_one_mirrored_packet_counts_once` in `tests/client/test_telling_writers_apart.py`.
