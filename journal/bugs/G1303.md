# G1303: the home served a wrong day in a version that only the other history had made

Status: fixed.

- **Found by** an independent tester.
- **How it showed:** One history rebuilt a day and archived it, and the other deleted it as wrong. After the restore the home went on serving the rebuilt version.
- **Cause:** A deletion names the versions that its own history knows.
- **Fix:** It also notes which life of the day it meant. A restore that applies it to another history's copy of that life calls all of those versions wrong, but for one that has since been taken back.
- **Without a restore:** A site that has wholly gone back can't know whether a later version in the archive is wrong too. It is often the right one, and the manual's way to take it back begins with `delete --wrong`. So that version stands, and the command names it, with `archive --withdraw`.
- **Test:** `tests/simulation/test_archive_words.py`, and `test_it_names_a_later_version_that_a_site_which_has_gone_back_never_had` in `tests/site/test_deleting.py`.
