# V307: Smaller faults of the console

- **Found by** an independent tester of the console.
- **How it showed:** `6h` and `today` missed a filling day, each missing day had a banner, tabs dropped an address or a service, some words misled, and a tap `007` was exported bare.
- **Cause:** Each had its own.
- **Fix:** A range stays "so far", and falls back to that. Missing days share a line. An address becomes the filter for either end. Bytes names its unaddressed packets, a bare number as a service gets a hint, and Filling opens a range's last day. Text that looks like a number or a date gets an apostrophe. In LibreOffice Calc, with its detection of special numbers, ten such names then kept their text. Without apostrophes, six of them changed, such as `1.10` to 1.1 and `mar-1` to a date.
- **Cost:** The apostrophe is visible, also in hours such as `'9-14`.
- **Test:** `test_a_name_that_a_spreadsheet_would_change_stays_text` and the two after it, and `test_hours_of_a_filling_day_open_as_so_far` in `tests/console/test_pins.py`.
