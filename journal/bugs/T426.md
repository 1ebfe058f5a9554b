# T426: A short followed file that is moved away just after its close loses its end

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A followed file had 50 acknowledged packets. Its writer added 950 and closed it, and it was moved out of the spool 0.8 s later. Only 50 were counted. With 150 packets at first, all arrive. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that the last append is sent when a followed file is closed ([T405](T405.md)).
- **Cause:** `Following.step` in `client/send/open_files.py` drops a closed track without a mark as soon as one scan finds its file in the folder. That file is sent by name only after `SETTLE_S`.
- **Suggested fix:** Keep the descriptor until the whole file is acknowledged, or always send from it.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t426_a_short_file_that_is_moved_after_its_close_loses_its_end.py`.
