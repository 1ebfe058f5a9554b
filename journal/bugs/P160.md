# P160: a packet that 0.4.0 dated before midnight counts twice, or is lost, when one of its days is filled again

- **Found by** a developer, who tried what had been left of [P129](P129.md).
- **How it showed:** 0.4.0 had 141 and 59 of a file's 200 packets in two days, where today's parser gives 140 and 60. After the upgrade one day was deleted, and the file was sent again. It was acknowledged, and the days had 141 and 60.
- **Cause:** `_require_only_new` in `plan/admission.py` is left out after a deletion, since a deleted day rightly takes more than a file's new packets.
- **Fix:** A deleted day takes none of a misdated capture's packets while another day keeps that capture (`_require_same_dating`). The refusal names the other day.
- **Cost:** Such a file counts again only after all its days have been deleted. If it is out of order across midnight, a longer version may be refused for a deletion that came before it. Other files are not affected.
- **Test:** `test_such_a_file_fills_both_its_days_again_but_not_just_one`, in `tests/releases/test_misdated.py`.
