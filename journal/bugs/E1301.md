# E1301: one bad link between two machines of workers stopped a day's publication

Status: fixed.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** Five machines had eight nodes each, and all packets between two of them were dropped. Uploads went on, but `publish` gave up after 200 s, and succeeded once the link was back. Other pairs of machines cost every close 10 s.
- **Cause:** A leaf has one holder, and a band's team may lie on one machine. After 10 s of silence a reader asked the holder's first teammate, which was behind the same link. The leaf was then counted again, by the same holder. A gatherer's sum had no way round at all.
- **Fix:** `node/detours.py` serves both. As soon as a process's calls to a node that is up have failed, or been silent for 3 s, it pings that node through others: two of third machines, then a teammate, then the control nodes. It reads through the first that gets there, beside the direct read. Where a gatherer has a twin, only the read from the twin does so. The tester's script now publishes in 1.2 s.
- **Cost:** A process waits 3 s when it first meets a bad link. A holder that is merely silent for that long gets a few pings, and one more read for each that is under way.
- **What is left:** Writes have no way round ([J1304](J1304.md)), and nor have heartbeats ([J1305](J1305.md)).
- **Tests:** `tests/simulation/test_detours.py`.
