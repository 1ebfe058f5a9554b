# P52: a pcapng in binary times and its two `editcap` copies count twice, unless the original comes first

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md), with the original sent whole and no copy of a copy.
- **How it showed:** The copy as pcap, the original, and the copy as pcapng gave 2,000 packets for 1,000, in a folder and in a cluster. With the original first they give 1,000, though a day must not depend on its captures' order.
- **Cause:** The pcap has the original's identity, but no `rewritten` one. `judge` in `plan/admission.py` records nothing of an equal capture, or of one `in_other_form`, so the day forgets what links the two copies.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p52_two_copies_of_one_original_count_twice.py`.
