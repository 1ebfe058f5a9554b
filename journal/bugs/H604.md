# H604: A tap's overlap counts twice if one of its two files first came under another tap's name

- **Found by** an independent tester of the core. Release 0.7.0 has it too.
- **How it showed:** A copy of a file was sent from a folder named `backup`, without `--tap`. The tap `east` then sent that file and the next, which had 0.3 s in common. The day had 400,300 packets for 400,000. It was exact if the copy came last. With both names listed as taps, an overlap of 10 s counted twice as well: 50,000 packets for 40,000.
- **Promise:** The same capture from another tap counts once, a tap's overlapping files count each packet once, and a day doesn't depend on the order of its captures (docs/taps.md). Unlike in [J302](J302.md), one tap has sent both files.
- **Cause:** A duplicate leaves no record of its tap. `Inquiry.collations` in `plan/inquiry.py` reads only the receipts that are credited to the upload's own tap.
- **Suggested fix:** Record the other taps that have sent a capture, and treat it as theirs too when overlaps are sought. If the duplicate comes last and overlaps a counted file of its tap, at least tell its sender.
- **Test:** `tests/finds/core/h604_a_copy_under_another_tap_hides_an_overlap.py`.
