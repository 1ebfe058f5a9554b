# K1032: a console link took a folder that was built again for its own

- **Found by** a review of the project's records.
- **How it showed:** A `build` folder was removed and built again from other files. An older link then showed the new day as its "version 1", with no notice.
- **Cause:** A link named only the number, which a store never uses twice, but a new store does.
- **Fix:** The link also has the time at which one of its versions was made, as `made`. If the store has another, the page says so and offers the newest version.
- **What is left:** An earlier release's link has no such time. The files of `--home`, `--known` and `--watch` belong to the console and not to the link, as the manual says.
- **Test:** `test_a_link_does_not_take_a_folder_that_was_built_again_for_its_own` in `tests/console/test_links.py`.
