# T43: A day is signed off while rsync copies a capture whose name begins with an underscore

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-9 and SEND-18.
- How it showed: rsync is writing `_b.pcap` as `._b.pcap.Qx81Lm`. `send --done` exits 0 and signs the day off with 1,000 of its 101,000 packets. The watcher does the same. Release 0.5.0 has it too.
- Cause: `_PAST` in `capture/files.py` takes every name that begins with `._` for macOS's, whatever it holds and even if it is open.
- Fix: A `._` file is passed over only if it begins with AppleDouble's magic. `.Trash*` had the same fault, and is narrowed to the wastebaskets' real names.
- Cost: None.
- Test: `test_a_copy_holds_the_day_back_whatever_its_name_begins_with`, in `tests/client/test_done.py`. An older test had a capture in its `._a.pcap`, and has AppleDouble's bytes instead.
