# P92: an original in binary times with untimed packets counts again once its copy as pcap has gone

- **Found by** an independent tester of the rule for copies. It is a variant of [P80](P80.md) and [P6](P6.md), with whole files that this release took.
- **How it showed:** The copy had 400 packets, 40 of them in 1970. After its real day was deleted, the original was acknowledged, and all days had 440. After only the captures of that day were deleted, they had 800. While the copy is kept, the original is refused.
- **Cause:** Such a copy has neither of the identities of its original. `require_whole_copies` in `plan/admission.py` looks only for copies that `forms_like` finds. `_has_cells_of` in `work/rewritten_copies.py` allows for an upload that dates packets 1970, but not for a stored capture that does.
- **Fix:** A file that `editcap` would change is also compared with its relatives in 1970. If a file with the same first packet has gone, and just one of the two has packets in 1970, the upload is refused.
- **Cost:** A verdict has the new field `dated`.
- **Test:** `test_an_original_is_refused_after_its_copy_as_pcap_has_gone`, in `tests/client/test_rewritten_copies.py`.
