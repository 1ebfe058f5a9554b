# T176: a file that gets its first packets inside a scan, and is compressed before the next, holds its day for good

- **Found by** an independent tester of the taps. It follows from the fixes of [T166](T166.md) and [T168](T168.md).
- **How it showed:** A real tcpdump without `-U` flushed and closed its empty file while the watcher was paused inside a scan. gzip compressed it while the watcher waited for the cluster. Every packet was acknowledged, but the watcher said that the file "was removed or overwritten before all of it was sent", and didn't sign the day off. The same words came once in a dozen or so runs of `tcpdump -G 2 -z gzip` under a watcher that was only paused at random. That run's notes weren't kept, so its cause may be another. No packet is lost.
- **Cause:** By reading: `Watcher._scan` takes a file's size before `Sight.of` reads its first packet. So the debt has a packet's time and a length of 0, which `Copy.covers` in `client/owed.py` takes for an unmeasured one. No compressed copy with another time covers that.
- **Fix:** Any copy of a capture covers one whose size was 0. The test confirms the cause.
- **Cost:** None.
- **Test:** `test_a_file_that_is_filled_inside_a_scan_and_then_compressed_holds_nothing` in `tests/client/test_lost_files.py`.
