# R198: Headings in a remark are lost if they have an example or unknown words

- **Found by** an independent tester of the readers. It is a variant of [R165](R165.md).
- **How it showed:** The row `office,24,10.0.0.0` selects one address for 256, with no note, under `# Name,Length,Network (e.g. 192.0.2.0)`. So it does with semicolons under `# Name;Laenge;Netz`. Without the example the first is read whole, and without its mark the second is refused.
- **Cause:** `Remark` in `analysis/lists/remarks.py` empties a line that mentions an address, and tries none whose words it doesn't know, even if it has no spaces and is as wide as the row. Without headings, a number before the address is not weighed.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r198_unhinted_headings.py`.
