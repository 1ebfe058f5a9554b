# P124: a file that expired under 0.4.0 counts again as a whole copy, if its first packet is untimed

- **Found by** an independent tester of the rule for copies. It is a variant of [J10](J10.md).
- **How it showed:** 0.4.0 built a pcapng of 400 packets that began with a simple packet block, and the file was removed. Its copy by `editcap -F pcap` was then taken, and all days had 800. If the untimed packet is the sixth, the copy is refused.
- **Cause:** `old_relatives` in `plan/ledger.py` looks for old receipts by the head and the second of the upload's first packet. The copy has that packet at second 0, so nothing is compared.
  The other way round, `converted_heads` gave nothing for a first packet without a time.
- **Fix:** An untimed first packet and one dated zero are each tried as the other (`capture/old_digest.py`). A simple packet block has no options, so its digest can be made from the copy. The later file is refused, like any conversion of such a capture. Comparing these uploads with all old receipts was rejected: the test by cells could then refuse sound files of a tap that boots at second 0.
- **Cost:** The offer of such a file has two more digests.
- **Test:** `test_a_conversion_is_refused_if_the_first_packet_has_no_time`, in `tests/releases/test_old_copies.py`. The bug's script passes unchanged.
