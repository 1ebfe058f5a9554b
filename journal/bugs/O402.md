# O402: A file that is sent again to heal lost tiles is acknowledged and thrown away, if its capture had expired

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day loses tiles after its captures have expired, and the tap still has the file. After a late file, `publish` names the old one and says "have the taps send them again". `send --remove-sent` answers "already counted", exits 0 and removes the file. Nothing is stored, the day stays unreadable, and the last copy of its packets is gone. Without `--remove-sent`, the advice only fails.
- **Promise:** docs/architecture.md and docs/recovery.md say that a day which lacks a capture names it, and is healed by sending the file again. An acknowledgement means that the cluster has the packets.
- **Cause:** `judge` in `plan/admission.py` passes over an equal receipt with `index < day.expired`, whether or not the matrix that stands in for it is lost. `CapturesMissing` in `work/gathering.py` gives the same advice for kept and expired captures.
- **Fix:** Before such a file is acknowledged, the nodes must show the day's matrix (`control/calls/expired_files.py`). Until they can, the upload waits. Once an audit has found the loss, the file is refused, so its tap keeps it. That refusal and `publish` both name `archive --from`. Without an archive, the day must be deleted and sent again. Healing from the file was not built: `Day.expired` is a count of the first receipts, so one of those can't be kept again by itself.
- **Cost:** A file that is sent again after its capture has expired waits for one listing of the matrix's blobs. Files that come together share it.
- **Test:** `test_an_expired_file_is_acknowledged_again_only_while_the_matrix_has_its_packets` in `tests/simulation/test_lost_tiles.py`.
