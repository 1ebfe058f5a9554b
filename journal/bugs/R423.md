# R423: A host's sweep hides its smaller sweep later in the day

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** An inside host tries 199 inside addresses in hour 3, and 39 others in hour 15. `hunt --all` lists one scan, with the hours `[3]`. If another host makes the first sweep, the second is reported. Release 0.7.0 does the same.
- **Promise:** docs/hunting.md says that a scan is reported from 8 new inside destinations, and that three hours without it end an incident. This is a variant of [J307](J307.md), but the second sweep's hour and size are nowhere.
- **Cause, before the fix:** Only the rule about new neighbours sees the second sweep, and it gives one event for the whole day. `_by_time` in `analysis/hunt/incidents.py` lets an hourly event account for such an event if they share any hour, however much it leaves unexplained.
- **Fix:** `analysis/hunt/remainders.py` counts a host's new peers again, without its bursts and the three hours around them, and applies the same rule. That holds for scans of the internet and for floods too.
- **Cost:** Up to four more questions for each such host. A scan that adds up over several days is not counted again.
- **Test:** `test_a_burst_hides_no_scan_that_only_the_whole_day_shows` in `tests/analysis/test_hunt_episodes.py`.
