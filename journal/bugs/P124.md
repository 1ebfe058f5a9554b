# P124: a file that expired under 0.4.0 counts again as a whole copy, if its first packet is untimed

- **Found by** an independent tester of the rule for copies. It is a variant of [J10](J10.md).
- **How it showed:** 0.4.0 built a pcapng of 400 packets that began with a simple packet block, and the file was removed. Its copy by `editcap -F pcap` was then taken, and all days had 800. If the untimed packet is the sixth, the copy is refused.
- **Cause:** `old_relatives` in `plan/ledger.py` looks for old receipts by the head and the second of the upload's first packet. The copy has that packet at second 0, so nothing is compared.
- **Fix:** None yet.
- **Test:** None yet, since its script needs the program of 0.4.0.
