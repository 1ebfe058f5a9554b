# J652: A follower doesn't read a feed again after a read error

- **Found by** a tester's reading of the code, and then reproduced by the test.
- **How it showed:** A file of `--watch`, `--home` or `--known` changes, and its next reading fails, as on a file server's hiccup. After one note, `hunt --follow` and the console keep its old contents until it changes again.
- **Cause:** `_Watched.refresh` in `analysis/hunt/site_files.py` took the file's stamp as seen before it had read the file.
- **Fix:** Only a fault of the contents waits for a change. After an error of the system, the file is read again at each look, with one note.
- **Cost:** None.
- **Test:** `test_a_file_is_read_again_after_a_read_error_though_it_has_not_changed` in `tests/analysis/test_hunt_options.py`.
