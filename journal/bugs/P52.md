# P52: a pcapng in binary times and its two `editcap` copies count twice, unless the original comes first

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md), with the original sent whole and no copy of a copy.
- **How it showed:** The copy as pcap, the original, and the copy as pcapng gave 2,000 packets for 1,000, in a folder and in a cluster. With the original first they give 1,000, though a day must not depend on its captures' order.
- **Cause:** The pcap has the original's identity, but no `rewritten` one. `judge` in `plan/admission.py` records nothing of an equal capture, or of one `in_other_form`, so the day forgets what links the two copies.
- **Fix:** When a day takes nothing of another form of a capture, the receipt that it has gains that form's keys. They stay when a re-send's bytes take the receipt's place. If both copies come before the original, the second is [known by its packets](../rewritten-copies.md) and refused.
- **Cost:** A segment has the new field `other_forms`, and such a file costs one write to the catalog.
- **Test:** `test_two_copies_of_one_original_count_once`, in `tests/build/test_copies.py`.
