# T751: `send - --done` signs a day off though its standard input is an open file

- **Found by** a tester's lead, and then reproduced by the test.
- **How it showed:** `hypersum send - --tap east --done DAY < open.pcap` signed the day off while a writer still had that file open. Given by name, the same file holds the day.
- **Promise:** docs/taps.md says that `--done` signs nothing off while a file is open for writing.
- **Cause:** `send` learns that from a second look at its paths, and standard input has none.
- **Fix:** Such a file holds a day if it was open when it was sent, unless it has packets and all are of later days.
- **Cost:** None. A file that is given at an offset is read as a pipe is, and holds nothing.
- **Test:** `test_an_open_file_holds_its_day_when_it_is_standard_input` in `tests/client/test_done.py`.
