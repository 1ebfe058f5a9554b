# R405: A link or a tar loses an export's caveats

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An export of a week lacks six days, and `latest.grb` is a link to it. `hypersum.read` gives no caveat through the link, nor from a tar that has both the export and its `.caveats.txt`. An export that is written through the link replaces the real file, and leaves that with no caveats beside it.
- **Promise:** docs/caveats.md says that `hypersum.read` restores the caveats from an export.
- **Cause:** `notes_of` in `analysis/export/notes.py` goes by the name that was given, while `writing` follows links. `_add_tar` in `analysis/algebra/foreign.py` looks for `.rest.csv` members, and not for caveats.
- **Suggested fix:** Write and look for the caveats beside the real file, and read those in a tar.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r405_link_or_tar_loses_an_exports_caveats.py`.
