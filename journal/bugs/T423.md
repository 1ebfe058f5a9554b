# T423: After a deletion, a new file makes up for a short one that began with the same filler

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** Each file began with one record of time 0. A day was deleted with a file of 91 packets, which was never sent again. After the tap's next file, the watcher signed off with 86,370 of 86,460 packets and no caveat. Release 0.7.0 refuses the second file instead.
- **Promise:** docs/taps.md says that a deleted day is held until each of its files is sent again, and that a first record with no time doesn't make two files pass for one ([D308](D308.md)).
- **Cause:** A file of under 100 packets is noted by its head alone. `SentLog._note_file` in `client/spool/notes.py` gave that entry to the next file with the same head, and counted it as sent again.
- **Fix:** An equal first packet never shows that two files are one. A short file is noted with the head of [T424](T424.md), and only a file that has grown from that takes its entry. A corrected file must have another first packet. Comparing `first_us`, as the tester suggested, fails when the filler has the time of the recorder's start. Then even a long file was made up for.
- **Cost:** After a deletion, a corrected file needs `send --done` if it has the old first packet but differs within its first 100.
- **Test:** `test_a_new_file_does_not_make_up_for_a_deleted_one_with_its_filler` in `tests/client/test_stray_beginnings.py`.
- **Notes of 0.7.0:** Their entries have only the first packet, so a new file with that filler still made up for one. After a deletion, such an entry now goes only to a file whose first 100 packets all have a time and never jump by over a second. The file itself and another with its filler look the same to that entry, so neither makes up for it, and the day needs `send --done`. So does a quiet link's. A filler within a second of the new file's own packets can't be seen.
- **Their tests:** `test_a_new_file_does_not_make_up_for_one_of_release_070_with_its_filler` and `test_a_file_of_release_070_without_a_filler_makes_up_for_itself`, in the same file. As an expected failure, the first also asked for a sign-off once the file itself was back. It now asks that `send --done` is named.
