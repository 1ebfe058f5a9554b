# P111: the capture of a tap's second boot is refused as a copy of the first's, if both begin at time 0

Status: open.

- **Found by** an independent tester of the rule for copies.
- **How it showed:** Two files began with the same packet at time 0, and four more between the same addresses at different times. Each then had 400 packets of its own, on different days. After the captures of 1970-01-01 had been let go, the second was refused. The advice, `editcap IN OUT 1-405`, drops all its packets, of which none had been counted.
- **Cause:** A first second of 0 makes `Segment.may_be_form_of` true. `_has_cells_of` in `work/rewritten_copies.py` then compares only the one day that the two share, though the receipt's `other_days` differ from the upload's. The first file is still kept for its real day, but only the upload's days are asked.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p111_second_boot_refused_as_a_copy.py`.
