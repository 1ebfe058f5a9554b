# T426: A short followed file that is moved away just after its close loses its end

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A followed file had 50 acknowledged packets. Its writer added 950 and closed it, and it was moved out of the spool 0.8 s later. Only 50 were counted. With 150 packets at first, all arrive. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that the last append is sent when a followed file is closed ([T405](T405.md)).
- **Cause:** `Following.step` in `client/send/open_files.py` dropped a closed track without a mark as soon as one scan found its file in the folder. That file is sent by name only after `SETTLE_S`.
- **Fix:** A file with any acknowledged packets keeps its descriptor until all of it is acknowledged or it is refused. If it leaves the folder before that, it is sent from the descriptor.
- **Cost:** One descriptor, for a little longer. A file with nothing acknowledged keeps none, since those would pile up in an outage. It holds its day if it goes.
- **Test:** `test_a_short_followed_file_that_is_moved_just_after_its_close_is_sent_to_its_end` in `tests/client/test_changing_files.py`.
