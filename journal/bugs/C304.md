# C304: Published captures are deleted to make room for a file that is then refused

- **Found by** an independent tester of the core.
- **How it showed:** A merge, a cut copy and a late file of an expired day each cost most days their captures, and were then refused. A sound file was refused because making room had deleted the capture that it had to be compared with.
- **Cause:** The request for room had no sample and no times, and only equal files and prefixes were foreseen.
- **Fix:** A first fix judged the file by its census, which left a merge with four counted packets among 4,004. Now a node gives the file a [trial](../trials.md), with every reading that its upload would need. Days with captures to be read are spared. A file that fails is refused at once.
- **Cost:** A file that lacks room crosses the network once more, and several times if it must be compared. A `PUT` may wait ([J450](J450.md)).
- **Test:** `tests/placement/test_room_unused.py`, and `test_a_file_that_overlaps_another_gets_room_only_if_a_reading_finds_it_sound` in `tests/cluster/test_quotas.py`.
