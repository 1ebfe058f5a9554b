# N1202: an acknowledgement could rest on too few machines

Status: fixed for captures, and open for the journal.

- **Found by** the project's own review, as what [K1011](K1011.md) had left.
- **How it showed:** With one of two machines away, a file's three copies went to the other, and its tap removed it. The loss of that machine lost the file, although two machines are said to outlast one.
- **Cause:** A choice, made so that uploads went on during an outage.
- **Fix:** Every acknowledgement needs `Layout.is_solid`. The code that ranked, kept and replaced copies on one machine has gone.
- **Cost:** Two machines take no upload while one is away, as three don't. `health` says so, and draining the absent one ends the wait.
- **Open:** If a machine goes between an upload's last copy and the journal's batch, and no three others can be written, that batch shares machines until an audit moves it apart. It matters only if the catalog is lost with those two machines before then, and the restore then needs `--without`, which marks the day. The journal itself can't wait for the machine, since `drain`, `delete` and every read wait for the journal. To hold back only the acknowledgement isn't enough, since the tap's next try is a repeat, which writes no receipt. A fix must write that batch again, and has not been built.
- **Test:** `test_a_file_is_acknowledged_only_on_both_of_two_machines`, and the expected failure `test_a_receipt_is_on_three_machines_though_one_goes_just_before_its_batch_is_written`, in `tests/placement/test_captures_stay_apart.py`.
