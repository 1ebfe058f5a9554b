# B1251: a read-only watcher held a lock for every file that it had sent

- **Found by** a review of the fix to [W1112](W1112.md), before its release.
- **How it showed:** The kernel keeps a folder's locks in one list, and walks it to take or find one. Taking 2,000, 10,000 and 30,000 proofs cost 0.02, 1.1 and 17 s of CPU time. Looking for them cost as much, and the watcher that removes does so in every step. Two days of 40 taps' five-minute files, kept for the archive, have up to 46,000 proofs.
- **Cause:** [B1201](B1201.md) bounded the folders that are locked, but not the locks on each.
- **Fix:** A folder shows at most 1,024 proofs. Half are its first files', and stay until those go. The others take turns of 10 s, since a few hundred files that the other watcher never removes would otherwise keep all the rest.
- **What failed:** At first all took turns. That passed its test, but with real watchers 3 of 8,000 files went in 96 s. They had ten packets each, and a file that is too short to be asked about is sent again before it goes. By then its proof's turn was over.
- **Measured,** once each, with two clusters and a read-only mount on four busy cores: those 8,000 files now go in 176 s, and 6,000 files of 120 packets in 32 s. The reader never held over 1,025 locks, and both clusters had every packet.
- **Cost:** One `send --remove-sent` removes only the files whose proofs are then shown.
- **Test:** `test_a_read_only_watcher_shows_many_proofs_in_turns` in `tests/client/test_two_clusters.py`.
