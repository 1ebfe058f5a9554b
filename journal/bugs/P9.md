# P9: what followed a cut pcap record was taken for its rest

- **Found by** an independent tester of captures and their compression.
- **How it showed:** Text gave a packet from 57.32.112.97, and a header read out of step published a day in 1970.
- **Cause:** A record counted as soon as its bytes were there.
- **Fix:** A record waits for the next header. If that is unusual, the run of text, 0xff or zeros is followed back into the record, and the packet's checksums decide. The tail is searched with the times of both last records.
  Before bytes that begin no record, an EtherType or a right IPv4 checksum is no longer proof enough: the payload must begin as that protocol's does, and no transport checksum may be wrong. A time in a cut header must be within an hour if the packet before it looks spoiled.
- **What can't be fixed:** Noise that spells an unknown EtherType and then a likely header, or the right checksum of a sliced packet, gives the very bytes of a sound file that was cut. A sweep of 25 seeds in three formats found 8 false packets before the second fix. One of 60 seeds found one after most of it, which the rest removed.
- **Cost:** A whole packet with a wrong checksum or an unknown payload is left over, and reported so, if noise follows it. See also [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_what_fills_a_cut_record_is_never_a_packet` and `test_noise_after_a_cut_is_never_a_packet` in `tests/capture/test_spoiling.py`, and `test_a_bad_header_after_a_cut_hides_no_records` in `tests/capture/test_doubts.py`. `tests/capture/test_chance.py` has the seeds that found false packets.
