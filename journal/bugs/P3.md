# P3: a sound pcap was refused when its clock stepped after the bytes b2 a1

- **Found by** an independent tester of captures and their compression.
- **How it showed:** A file of 401 packets that tcpdump reads was refused.
- **Cause:** Any two bytes of a magic made a record suspect, and a step in time then refused the file.
- **Fix:** It takes a whole magic and version, and the step is accepted if the record after it holds a real packet.
- **Cost:** See [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_a_clock_may_step_after_any_packet` and `test_each_direction_of_a_link_may_have_its_own_clock` in `tests/capture/test_doubts.py`, and `test_no_contents_and_no_clock_get_a_sound_file_refused` in `tests/capture/test_spoiling.py`.
