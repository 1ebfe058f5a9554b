# R7: A replaced file gained readers that its ACL had kept out

- Found by: an independent tester of the readers and exports.
- How it showed: In 4 of 4 cases a user who had been refused could read the new file.
- Cause: Only the mode was copied, whose group bits are an ACL's mask, and the new file inherited its folder's ACL.
- Fix: The new file starts private, loses the inherited ACL, and gets the old group, ACL and mode before its first byte. A rest file gets those of its matrix, and stays private if its older self had others.
- Cost: None.
- Test: `test_a_replaced_file_and_its_new_rest_have_the_old_acl_and_not_the_folder_s` in `tests/exports/test_output.py`.
