# U1015: `hunt --known` refused a spreadsheet's table

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** With semicolons or tabs its heading "is no kind of finding", and Windows-1252 was refused.
- **Cause:** It opened its file by itself, as UTF-8 with commas.
- **Fix:** It gets its text and its separators from the reader of lists. The mark after a row's first word is the separator. The lists' own rows won't do, since they begin at the first address, and a quiet tap's row has none.
- **Test:** `test_a_known_file_is_read_as_a_spreadsheet_saves_it` in `tests/analysis/test_hunt_news.py`.
