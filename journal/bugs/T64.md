# T64: the watcher signed a day off with late packets of a short file unsent

- **Found by** reading the watcher.
- **How it showed:** An open file of under 100 packets gained a late packet of a day just after midnight, between two of the next day. The day was signed off without it.
- **Cause:** So short a file is sent less and less often, but a reading that sent nothing still counted as "all is acknowledged up to now".
- **Fix:** The first reading after a day's late packets are due always sends what it finds.
- **Cost:** One more receipt a day for a quiet tap.
- **Test:** `test_late_packets_in_a_file_that_is_too_short_to_be_sent_each_time_are_sent_first`, in `tests/client/test_sign_off.py`.
