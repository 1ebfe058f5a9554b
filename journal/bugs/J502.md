# J502: A common packet that is stray in only one of two files counts twice

- **Found by** a review of the rule for stray times. Release 0.7.0 refuses the second file.
- **How it showed:** A file had one packet of another that is five hours earlier. Both were taken whole, in either order.
- **Cause:** Without its strays, the file only touches the other, and so brief a common time needed eight packets.
- **Fix:** Within a tap, one such packet refuses the upload if it has addresses, isn't in 1970-01-01 (where two boots may repeat one), and has the same bytes and microsecond. Between two taps it still counts twice, as any small share does ([J302](J302.md)).
- **Cost:** None, since the two were read already.
- **Test:** `test_a_common_packet_that_is_stray_in_only_one_file_is_refused` in `tests/client/test_odd_overlaps.py`.
