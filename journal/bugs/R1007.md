# R1007: `taps` miscounted tunnelled packets

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** a file with 2,592 tunnelled packets was built three times as it grew, and `taps` gave 5,832. A file that had them only before midnight gave them to the next day too. No cell is wrong.
- **Cause:** `taps` added each piece's whole count, whatever its receipt had skipped, and whichever day was asked for.
- **Fix:** The walk counts both for each run of packets, as it does `merged`, and receipts keep them by hour. So each day has its own, also once a grown file's capture has expired.
- **What is left:** A receipt of an earlier release has them only by piece, until its day is rebuilt. A piece that passes midnight then gives each day its whole count.
- **Test:** `tests/analysis/test_tunnelled_counts.py`.
