# J76: the simulation's judge crashed on a capture that had two names

- **Found by** an independent review of the tests, with seed 70015 of the tier `quick`.
- **How it showed:** The judge said that 210 acknowledged packets wouldn't survive. It had raised in the middle of a commit, and so had not noted their receipt.
- **Cause:** The first fix of [T46](T46.md) renamed an early copy, and the judge was changed to put the name back. The renaming was then removed, with a method that the judge called. The judge also went by a receipt's id alone, which two days can have under different names.
- **Fix:** The judge is as it was, so a receipt whose name changes fails again.
- **Cost:** None.
- **Test:** That seed passes, and so does seed 6008 of `steps`, for which the judge had been changed.
