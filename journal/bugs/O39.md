# O39: `salvage` called the sound appends after a lost one lost, and left them out

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The second of a file's four appends was lost. `salvage` listed three as lost, and its sum had 1,000 of the 3,000 stored packets.
- **Cause:** An append counts as evidence of all the packets before it, so it couldn't be added before its parent. The whole file, sent again, would start after the last counted append, and the lost stretch would be in no round.
- **Fix:** That evidence is used only by a capture that has been compared with the append. While there is none, `salvage` adds the later appends. Once one comes, the next round starts from the leaves, and not from the sum with the gap. If there is one already and it is lost too, the appends are left out, and `salvage` says that they are sound.
- **Cost:** The round that heals such a day adds all of it again. It needs each capture that is kept, so one that has been lost since it was added must be sent again too.
- **Test:** The two tests of a salvage in `tests/simulation/test_lost_appends.py`. The tester's script passed unchanged.
