# R501: An export through a link overwrites an older export's IPv6 cells and caveats

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `latest.mtx` is led to a new file for each day's export, and the last day's matrix is compressed with gzip. The next export then writes its own IPv6 cells into the last day's `FILE.rest.csv`, and its caveats into that day's `FILE.caveats.txt`, and exits 0. The older files' content is gone. An export to the link's name after the link has been removed overwrites the older `FILE.rest.csv` too. Release 0.7.0 kept no such files beside a link's target.
- **Promise:** docs/exports.md says that a matrix and its second file together hold the whole selection, and that through a link such files lie beside the real file.
- **Cause, before the fix:** It came with the fix of [R427](R427.md). `_is_only_the_links` in `analysis/export/output.py` takes `latest.mtx.rest.csv` for another export's only while that export has its old name. Otherwise `under_both_names` makes the new export's second file a link to the old one's, and writes through it.
- **Fix:** An export changes only two names: the side file's beside the real file, and beside the link. It writes through no link in either place, so it needn't know whose file that leads to. A reader, also of a tar, ignores a link's side link that leads to another side file, whether or not that export is still there. A rest file with the right digest is found even so.
- **Cost:** A side file that a user had linked to another disk now becomes a file beside the export. Its old content is copied once first, so that a failed export leaves the old one whole.
- **Test:** `test_an_export_never_writes_into_the_files_of_another` and the two after it, in `tests/exports/test_links_and_tars.py`.
