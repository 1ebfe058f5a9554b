# R425: Choices of a list that 0.7.0 documents are now refused

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A feed has an address and the URL `http://192.0.2.7/a`. With `:ioc=skip` or `:all`, 0.7.0 selects the address, and the command now exits 1. So does `:1=skip` on a feed with no headings that has only host names that day. It was an empty set, and it has no heading to choose instead.
- **Promise:** Programs that follow the manual of 0.7.0 must keep working. Its docs/lists.md says that `:all` and `=skip` pass over text even if it has an address inside, and that `=skip` leaves host names out.
- **Cause:** The fixes of [J306](J306.md) and [P307](P307.md) refuse these on purpose, in `analysis/lists/reader.py`.
- **Suggested fix:** Keep what those choices select, and say in a note how many addresses inside text were passed over, or that the set is empty.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r425_documented_choices_of_a_list_are_refused.py`.
