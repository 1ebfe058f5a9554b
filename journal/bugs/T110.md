# T110: a stray packet at either end of a file brought a sign-off forward

- **Found by** a developer, from a tester's lead on [T67](T67.md).
- **How it showed:** An open file's only packet, or its last so far, was dated tomorrow. After midnight the watcher signed off, with the day's last packets in the writer's buffer. It also signed off beside an unsent or half copied file whose first packet was such a stray.
- **Cause:** One packet's time was taken to show that a file had got past the day.
- **Fix:** An open file that hasn't been written since the day ended holds the watcher's sign-off, whatever its packets say. An unsent file is judged by its first 100 packets at least, by `send --done` too.
- **Cost:** A later day's open file with an earlier stray among its first 100 packets keeps `send --done` from signing off until it is closed.
- **Test:** `test_a_stray_packet_at_an_open_files_end_does_not_let_its_day_go` and the one after it, in `tests/client/test_sign_off.py`.
