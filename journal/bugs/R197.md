# R197: A sentence, or a key beside the entries, stops an ordinary list

- **Found by** an independent tester of the readers. It came with the fixes of [R164](R164.md), [R190](R190.md) and [R191](R191.md).
- **How it showed:** `# One IP, CIDR, or range per line` stops rows such as `10.0.0.1,ssh`, and `# Compiled from several sources, free to use` stops addresses with counts. So do `"range": "24h"` and `"types": ["ip", "cidr"]` beside an array of addresses in JSON. Each was read rightly before those fixes. Editing the file helps.
- **Cause:** `Remark.may_be_headings` in `analysis/lists/remarks.py` is met by one word such as `CIDR`, or by `from` and `to`. `_require_one_reading` takes a refusal under those headings for another selection, though no cell could give an extent. In `documents.py`, an array's addresses inherit the `range` of the object around them, and `_headings_of_extents` takes any array with the word `cidr` for headings, though no row is an array.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r197_prose_stops_a_list.py`.
