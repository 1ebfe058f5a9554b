# T44: The watcher signs a day off while the finished, compressed file arrives beside its own early copy

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-18.
- How it showed: A mirror has an early copy of `x.pcap`, with 1,000 packets. The finished `x.pcap.gz`, with 100,000, is being copied in under its own name, as by `rsync --inplace`. Once a file of the next day has come, the day is signed off with 1,000. Release 0.5.0 waited.
- Cause: `_is_being_compressed_into` in `client/watch.py` takes any open `x.pcap.gz` that has the first 100 packets of an acknowledged `x.pcap` for a local compressor's copy of it.
- Fix: The exception needs a process that is seen to write the compressed file with the original open. Having followed the original to its close is no proof, since an early copy can be followed too.
- Cost: If the compressor is hidden or reads a pipe, the sign-off waits until it has finished.
- Test: `test_a_finished_file_that_arrives_compressed_beside_its_early_copy_holds_its_day`, in `tests/client/test_sign_off.py`. The older test's stand-in for gzip keeps its input open, as gzip does.
