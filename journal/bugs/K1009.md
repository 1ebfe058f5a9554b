# K1009: a late file that was published replaced an archived day

- **Found by:** a review of the known issues of 0.10.0, with a script.
- **Showed:** After a deletion for room and a `publish` of one late file, readers got 200 packets for 20,200.
- **Cause:** Any `publish` after a `delete` was taken for a correction.
- **Fix:** [`delete` says why](../delete-says-why.md). A day that goes for room expires, and refuses the late file until it is taken back.
- **Test:** Those of [O1007](O1007.md), whose script was adapted in the same way.
