# F11: three tests that fail only under forced conditions

All three are unchanged, and the product was right in each.

| Test | How it was made to fail | Why it stays |
| --- | --- | --- |
| `test_an_address_says_why_it_has_no_bytes_and_gains_them` in `tests/console/test_pins.py` | A snapshot's table was added after 0.3 s, and not after 20 | Its page would have to take 20 s to open |
| `test_600_findings_are_counted_and_filtered_and_show_their_hours` in `tests/console/test_hunting.py` | With 17 workers on 8 cores, it once clicked an element that had just been replaced | By its code, a page of a published day is drawn again only after a request has failed or taken 6 s |
| `test_each_step_is_a_snapshot_that_calls_no_tap_complete_too_soon` in `tests/rounds/test_steps.py` | The forcing gave its node nine cores, and so larger steps | The test gives its node one core |
