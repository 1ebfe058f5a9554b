# K5: the README left faults out

- **Found by** a review of the project's own records.
- **How it showed:** Its known issues named no double count, and didn't say that 2,000 nodes had reached their close in 0.6.0. Its limits said that a filtered copy is refused, which [J302](J302.md) contradicts.
- **Fix:** The known issues now name the double counts, and say that no such run has closed since 0.6.0. The sentence about filtered copies is gone.
- **Test:** None, since only text changed.
