# N1201: after an undone retraction, a restore decided by chance whether the file counts

Status: fixed, but for two cases that keep the file.

- **Found by** the project's own review, as a known issue of 0.11.0. The loss was found while fixing that.
- **How it showed:** One history retracted a file and undid that, and another served that heard of neither. If the second stood, the file counted though nobody had sent it again. If the first stood, it was missing even though its tap had sent it again to the second, and had an acknowledgement.
- **Cause:** A tap's repeat of its own file left no trace, so both cases had the same records.
- **Fix:** The catalog notes each tap's last repeat in a day. If the other history has a new such note, the file is kept as in [E1102](E1102.md). Otherwise the history that has retracted it stands.
- **Cost:** A repeat writes one small key. A first upload or an append writes nothing more.
- **What is left:** The file also counts if the tap's repeat was of another file of that day, or if only the other history's matrix has some later capture, which has expired. The operator's last word allows it, and `retract` takes it out again.
- **Test:** `test_after_an_undo_it_counts_only_if_some_history_has_had_it_again`, in `tests/simulation/test_retractions.py`.
