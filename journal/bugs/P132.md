# P132: after a deletion, appends and a rewritten copy count twice in the day that is left

- **Found by** a developer, with a property test over histories of copies.
- **How it showed:** A capture crossed midnight, and its first day was deleted. If a copy of a copy had been sent, the original's appends then added the second day's packets again. If the appends had been sent, the copy did.
- **Cause:** Forms that no identity foresees were compared only at a capture's beginning, which lay in the deleted day.
- **Fix:** An append ends its chain if it enters a day that may have another form of it, so the whole file is judged. A file is compared by its packets with an append whose parent it hasn't met.
- **Cost:** A watcher sends its file whole once more, if it enters a day in which another capture begins nearly as its own does, and either has something to rewrite.
- **Test:** `test_an_append_does_not_go_on_into_a_day_that_has_another_form` and `test_a_copy_is_told_from_an_append_whose_beginning_has_been_deleted`, in `tests/client/test_copy_histories.py`.
