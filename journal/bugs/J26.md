# J26: a restore refuses with every disk sound after a very short rollback

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** The catalog goes back by less than a heartbeat. The restore asks for `--without`, which marks sound days.
- **Cause:** A disk that missed the last heartbeat looks just like an image from that moment.
- **Fixed in part:** A node that has run ever since it followed the lost term can't have got an old disk, and now counts as sound. See `test_nodes_that_have_run_all_along_are_not_taken_for_old_disks_after_a_short_rollback`.
- **What failed:** After a power cut nothing tells the two apart. To trust any disk that is nearly the newest would pass three images that alone held the journal's end. To be exact, each answer would have to wait until every node had saved its label.
- **No fix is possible from the disks:** `tests/simulation/test_short_rollback.py` goes on from that power cut, has another file acknowledged, and puts images back. Every disk is then just as it was after the cut, so a restore that went on in the one case would lose that file without a word in the other.
- **Test:** `test_a_power_cut_just_after_a_commit_that_the_catalog_lost_needs_no_override`, in the same file, is expected to fail.
