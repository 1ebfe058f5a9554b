# C801: moving data apart can make a capture go one file sooner

Status: open.

- **Found by** `test_uploads_get_the_room_that_they_would_have_had_and_then_go_on`, which passed in release 0.9.0. Its schedule has since shifted, as sets are now sorted and receipts are larger.
- **How it showed:** With its folders on ext4, the first capture went after 9 files, and after 10 with moving switched off. On tmpfs both runs took 12, with the same seed.
- **Cause:** Not traced. When the capture went on ext4, the second fullest disk held 999 kB with moving and 941 kB without, of 1,283. So either moving keeps room that it should give back, or the test compares two schedules that differ by chance.
- **A second fault:** The file system changes the schedule, so these simulations don't follow from their seed alone. The likely cause is the order in which `Blobs` lists a folder.
- **Test:** The same, with its comparison, floor and seed unchanged. It is marked as an expected failure, and not strictly, since the file system decides.
