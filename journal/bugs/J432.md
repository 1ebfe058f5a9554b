# J432: A recorder's first file is refused after a later one, if the filler has the time of the recorder's start

- **Found by** the test of [T423](T423.md). Release 0.7.0 has it too.
- **How it showed:** The first file was refused for sharing packets with the second, on a cluster and in `build`.
- **Cause:** In the time that both cover, the later file has only its filler. So all of its packets there were found in the first file.
- **Fix:** A search passes over the first packet if both files begin with it and have others.
- **Cost:** None. A filler of several records with that time can still refuse the file.
- **Test:** `test_a_new_file_does_not_make_up_for_a_deleted_one_with_its_filler` in `tests/client/test_stray_beginnings.py`.
- **Expected failure:** `test_a_recorders_first_file_counts_after_a_later_one_whose_filler_has_its_time` in `tests/client/test_shared_packets.py`, with a filler of three records.
