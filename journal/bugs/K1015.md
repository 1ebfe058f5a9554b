# K1015: `export` overwrote its own list

Status: fixed.

- **Found by** a review of the project's records, and shown by a script on 0.10.0.
- **How it showed:** `export --group FILE --out FILE` replaced the list with the export.
- **Cause:** `--out` wasn't compared with all of the command's inputs.
- **Fix:** `cli/inputs.py` refuses an `--out` that any other option reads, and one whose side files are such inputs. The script is now right.
- **Test:** `test_a_failure_is_one_line_and_writes_nothing` in `tests/exports/test_command.py`.
