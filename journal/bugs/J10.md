# J10: a converted copy of a file that expired under 0.4.0 counted twice

Status: fixed.

- **Found by** a review of the project's own records.
- **How it showed:** The first 400 of a file's 500 packets were sent as plain pcap, and the day had 900. The originals were modified pcap, ERF, and pcapng with a comment.
- **Cause:** An old receipt has only digests of bytes, and the first record of those forms can't be written again from a copy.
- **The fix in 0.6.0:** An upload that begins when an expired old capture began is judged by its cells (`work/old_cells.py`). If it is at least as long, its first packets must not have the old receipt's counts and fingerprints. If it is shorter, a sample of about 1,000 of its cells must not all be in the published hours with at least their counts. Refusing everything that begins in the same second was rejected: taps rotate together, so that would refuse ordinary late files, and need an override.
  A shorter upload from the old capture's own tap is judged so wherever in that capture's time it begins, since a tap's files follow each other.
- **What can't be done:** From another tap, a part from the middle is byte for byte what that tap would send if it had seen the same flows. The day's rule counts such a file, also beside a capture that is kept, so refusing it would lose real packets. No rule can part the two cases, since the upload and all that is stored are the same in both. [Comparing packets](../rewritten-copies.md) is no help, since the old ones are gone. A copy whose packets get other keys than under counting rule 1 has none of the old cells, and only cells and digests are left to compare with. It could be known only by counting it with the parser of 0.4.0 as well, which this release doesn't have. That wasn't tried.
- **Cost:** Such an upload has one piece counted again for each shorter old capture, or reads blocks of the matrix until a cell is missing. A short file from another tap is refused if it begins in the same seconds and the day already has all its sampled cells.
- **Fix:** By [the rule for shared packets](../shared-packets.md), a file that can't be compared with an expired one of its time is refused, unless it is called `--separate` or both taps are listed. No cells are weighed.
- **Test:** `tests/releases/test_published_cells.py` and `test_old_copies.py`.
