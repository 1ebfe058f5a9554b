# R405: A link or a tar loses an export's caveats

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An export of a week lacks six days, and `latest.grb` is a link to it. `hypersum.read` gives no caveat through the link, nor from a tar that has both the export and its `.caveats.txt`. An export that is written through the link replaces the real file, and leaves that with no caveats beside it.
- **Promise:** docs/caveats.md says that `hypersum.read` restores the caveats from an export.
- **Cause:** `notes_of` in `analysis/export/notes.py` goes by the name that was given, while `writing` follows links. `_add_tar` in `analysis/algebra/foreign.py` looks for `.rest.csv` members, and not for caveats.
- **Fix:** Caveats and rest files are written and sought beside the real file, and read from a tar. One that an earlier release left beside a link is still found, and moves with the next export.
- **Cost:** A hard link that is read by itself has no way to the other name's caveats.
- **Test:** `tests/exports/test_links_and_tars.py`.
