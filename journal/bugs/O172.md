# O172: after the upgrade from 0.4.0, a `rebuild` waits for a capture that isn't lost, and stops its day

Rank 3, hang. It is the case that [P129](P129.md) suspected, and rests on that fix's keeping of old counts.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "`rebuild` recounts into a new version", and a day that lacks a capture is healed by sending the file again (docs/architecture.md).
- **How it showed:** 0.4.0 takes a file at 110, 121 and 125 packets. The 121st has the second 23:59:59 and 1,000,000 microseconds, and two of the first 110 are after midnight. After the upgrade, `rebuild` of the second day never ends: "no copy can be reached of east/125.pcap". Sending that file again doesn't help, and a later file of the day is never published either. `health` says ok meanwhile. With 999,999 microseconds all ends well.
- **Cause:** By reading: the capture keeps its old leaves, which were counted with a skip of 121. The second day has no receipt of 121 packets, so a round asks for the piece with a skip of 110. `gather` in `work/gathering.py` can't count a capture with a `refusal` again, and takes it for missing.
- **Fix:** It is [P162](P162.md), which was found at the same time, and that fix mends it.
- **Cost:** None.
- **Test:** That of P162. The tester's script passes.
