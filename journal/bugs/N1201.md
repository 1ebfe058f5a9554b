# N1201: after an undone retraction, a restore decided by chance whether the file counts

Status: fixed, unless the other history has let later captures go.

- **Found by** the project's own review, as a known issue of 0.11.0. The loss was found while fixing that.
- **How it showed:** One history retracted a file and undid that, and another served that heard of neither. If the second stood, the file counted though nobody had sent it again. If the first stood, it was missing even though its tap had sent it again to the second, and had an acknowledgement.
- **Cause:** A tap's repeat of its own file left no trace, so both cases had the same records.
- **Fix:** The catalog notes each file that its own tap repeats. If the other history has a new such note, the file is kept as in [E1102](E1102.md). Otherwise the history that has retracted it stands, and takes in any other file that has one.
- **What failed:** At first a tap had one note for a day, so a repeat of any other file made the retracted one count.
- **Cost:** A repeat writes one small key. A day's notes shrink to one for each tap when its captures expire, so they last no longer than its receipts. A first upload or an append writes nothing more.
- **What is left:** The file also counts if only the other history's matrix has some later capture, which has expired. Captures expire in order, so that history has let the file's go too, and the first has deleted its own. One matrix then has the file and the later packets, the other has neither, and nothing can part them. The restore keeps the packets, which the operator's last word allows. If the tap's other files can go too, `retract --tap` takes it out.
  By reasoning, it also counts if its tap's last repeat can't be told from it, as after those captures have expired or under an earlier release, or if it was repeated before they parted and another retracted file is offered again.
- **Test:** `test_after_an_undo_it_counts_only_if_some_history_has_had_it_again` and the next, in `tests/simulation/test_retractions.py`. The one after those is expected to fail.
