# V301: A range keeps no version in the console

- **Found by** an independent tester of the console.
- **How it showed:** A page and its link changed after a late file, with no word.
- **Cause:** A pin knew one day, and a link one number.
- **Fix:** A pin lists the version of every day that it reads, and the link carries them. See [one-look-up](../one-look-up.md).
- **Cost:** A range's link fails once one of its versions has expired, and then offers the newest, as a day's does.
- **Test:** `test_a_page_and_its_link_keep_the_version_of_each_day` in `tests/console/test_pins.py`.
