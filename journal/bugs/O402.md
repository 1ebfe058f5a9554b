# O402: A file that is sent again to heal lost tiles is acknowledged and thrown away, if its capture had expired

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day loses tiles after its captures have expired, and the tap still has the file. After a late file, `publish` names the old one and says "have the taps send them again". `send --remove-sent` answers "already counted", exits 0 and removes the file. Nothing is stored, the day stays unreadable, and the last copy of its packets is gone. Without `--remove-sent`, the advice only fails.
- **Promise:** docs/architecture.md and docs/recovery.md say that a day which lacks a capture names it, and is healed by sending the file again. An acknowledgement means that the cluster has the packets.
- **Cause:** `judge` in `plan/admission.py` passes over an equal receipt with `index < day.expired`, whether or not the matrix that stands in for it is lost. `CapturesMissing` in `work/gathering.py` gives the same advice for kept and expired captures.
- **Suggested fix:** While a day's matrix is lost, keep such a file and count from it. At least refuse it, so that the tap keeps it, and say that the day must first be deleted or taken back.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o402_file_sent_again_to_heal_is_thrown_away.py`.
