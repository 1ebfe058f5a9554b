# T43: A day is signed off while rsync copies a capture whose name begins with an underscore

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-9 and SEND-18.
- How it shows: rsync is writing `_b.pcap` as `._b.pcap.Qx81Lm`. `send --done` exits 0 and signs the day off with 1,000 of its 101,000 packets. The watcher does the same. Release 0.5.0 has it too.
- Cause: `_PAST` in `capture/files.py` takes every name that begins with `._` for macOS's, whatever it holds and even if it is open.
- Suggested fix: Pass over a `._` file only if it begins with AppleDouble's magic, 00 05 16 07.
- Script: `tests/finds/taps/t43_sign_off_beside_copy_of_an_underscore_name.py`.
