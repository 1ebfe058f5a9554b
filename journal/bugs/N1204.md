# N1204: a file counted again after a merge that begins as it does had filled its deleted day

Status: fixed.

- **Found by** a tester of the guard, as a lead in one process. It needs no followed file.
- **How it showed:** A file passed midnight, and its second day was deleted. A merge came that begins as the file does until after midnight, and filled that day. That counts nothing twice, though the lead took it to. But the file itself was then sent again, as the manual asks, and 279 of its 600 packets counted twice.
- **Cause:** `_is_held_elsewhere` excused any upload that another day already counts. Here those records are the merge's beginning too, so they prove nothing.
- **Fix:** An upload that adds all its records after a shared beginning has no such excuse. It is a copy, as it would be without the deletion.
- **Test:** `test_a_file_is_no_refill_if_a_merge_that_begins_as_it_does_has_filled_its_deleted_day`, in `tests/client/test_whole_files.py`.
