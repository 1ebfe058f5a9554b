# J305: After a deletion, a packet counts twice

- **Found by** the project's own records.
- **How it showed:** A release before 0.7.0 took a pcap copy that dates one untimed packet in a distant day. The main day was deleted and filled with the original, and that packet was in both days.
- **Cause:** The receipt that is left has no sample, and only the distant day's hours, so the two files never met.
- **Fix:** In part. Such an upload is refused if it has the same first packet and the two have days apart. If the redated packet is the first, the receipts seem to have nothing in common. But an identity is a sum over packets, so the two agree once that packet's is subtracted (`plan/altered.py`). It is still open if another of the first 100 was redated too. That would take a reading of every old file that the day shared, which wasn't built. Nor would it help once that file has expired. To refuse a file of the same length was weighed too: rotations by count or size have equal lengths, so the day could be refused all its files for one packet. The cases at midnight ([P129](P129.md), [O181](O181.md)) weren't tried again.
- **Cost:** After a deletion, a sound file with an old file's first packet may need `--separate`.
- **Test:** `tests/client/test_refilled_days.py`, whose case of two packets is an expected failure.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
