# H505: An overlap in a quiet night counts twice, since its packets pass for strays

- **Found by** an independent tester of the core. It is new: release 0.7.0 refuses the second file.
- **How it showed:** A link is busy until 01:00 and from 07:00, and has 2,000 packets at 03:00. Two time slices of its capture both have those, with their right times. A cluster published 64,000 of 62,000 packets, with no message. With 4,000 in the burst the count is right. In two larger pairs the overlap also had busy hours, and 270,000 such packets or more, and the second file was refused whole.
- **Promise:** Time slices count their common packets once, and stray times don't end a run (docs/captures.md). That page says that two files aren't compared where both have only strays, but its list of what counts twice lacks this case.
- **Cause:** `stray_hours` in `plan/strays.py` calls any run of hours stray that has a tenth of the largest, however many packets that is. `Ledger.at_same_time` and `_common_hours` in `plan/spans.py` pass over an hour that is stray in both. By reading, the refusals come from `read_prints` in `capture/prints.py`, which returns only the strays within 100,000 packets of the common time.
- **Fix:** In part. A stray hour is compared if it has eight packets in more than one second, outside 1970-01-01. A smaller or briefer burst is compared if both files are in order, and it ends one and begins the other. The fillers that a recorder puts in each file can't lie so. A burst of one packet still counts twice, as in [T428](T428.md), and so does a small one in files that are out of order or pass midnight beside it. No fix is known for those. The refusal of the two larger pairs wasn't tried again.
- **Cost:** Files that each have such a burst of wrong times in one hour are compared with each other.
- **Test:** `test_a_burst_in_a_quiet_night_counts_once` in `tests/client/test_odd_overlaps.py`, whose case of one packet is expected to fail.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
