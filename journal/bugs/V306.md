# V306: A range's findings mislead

- **Found by** an independent tester of the console.
- **How it showed:** "Findings of these days" were cut to the range's hours, and named no day.
- **Cause:** The page dropped Hours, but not the hours of the range.
- **Fix:** They are those of the whole days, and each has its day, in an export too.
- **Cost:** A range's export has one more column.
- **Test:** `test_a_range_has_the_findings_of_its_whole_days_each_with_its_day` in `tests/console/test_pins.py`.
