# R1007: `taps` miscounts tunnelled packets (partly open)

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** a file with 2,592 tunnelled packets was built three times as it grew, and `taps` gave 5,832. A file that had them only before midnight gave them to the next day too. No cell is wrong.
- **Cause:** `taps` added each piece's whole count, whatever its receipt had skipped, and whichever day was asked for.
- **Fix:** it takes the piece as it counted with that skip.
- **Open:** a piece that passes midnight gives each of its days its whole `tunnelled` and `fragments`. So does a grown file's piece once its capture has expired, since the trimmed count goes with it. The walk would have to count both for each run of packets, as it does `merged`, and receipts keep them by hour.
- **Test:** `tests/analysis/test_tunnelled_counts.py`, whose case of midnight is expected to fail.
