# T44: The watcher signs a day off while the finished, compressed file arrives beside its own early copy

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-18.
- How it shows: A mirror has an early copy of `x.pcap`, with 1,000 packets. The finished `x.pcap.gz`, with 100,000, is being copied in under its own name, as by `rsync --inplace`. Once a file of the next day has come, the day is signed off with 1,000. Release 0.5.0 waited.
- Cause: `_is_being_compressed_into` in `client/watch.py` takes any open `x.pcap.gz` that has the first 100 packets of an acknowledged `x.pcap` for a local compressor's copy of it.
- Suggested fix: Make the exception only if the process that writes the compressed file has the original open, or if the original was followed to its close and isn't cut short.
- Script: `tests/finds/taps/t44_sign_off_beside_longer_compressed_copy.py`.
