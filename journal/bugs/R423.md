# R423: A host's sweep hides its smaller sweep later in the day

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** An inside host tries 199 inside addresses in hour 3, and 39 others in hour 15. `hunt --all` lists one scan, with the hours `[3]`. If another host makes the first sweep, the second is reported. Release 0.7.0 does the same.
- **Promise:** docs/hunting.md says that a scan is reported from 8 new inside destinations, and that three hours without it end an incident. This is a variant of [J307](J307.md), but the second sweep's hour and size are nowhere.
- **Cause:** Only the rule about new neighbours sees the second sweep, and it gives one event for the whole day. `_by_time` in `analysis/hunt/incidents.py` lets an hourly event account for such an event if they share any hour, however much it leaves unexplained.
- **Suggested fix:** Count the new peers outside the hourly event's hours, and keep them as an incident if they reach the rule's least size.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r423_a_sweep_hides_a_smaller_one_later_in_the_day.py`.
