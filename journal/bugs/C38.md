# C38: a published day's captures go early though that makes no room, if it shares a file with another day

Status: open. Rank 2, loss.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** No capture goes early while all published captures together would make no room (docs/placement.md). This is what is left of [C14](C14.md).
- **How it shows:** An unpublished day had filled three disks to 3 MB past the mark. Its first file, of 19 MB, had one packet before midnight. The published day before had 1 MB of its own, and lost its captures 10 s later. The disks stayed full. Without that packet the captures stay. The loss is at most what the disks lack, so up to a reserve on each.
- **Cause:** `Janitor._why_captures_stay` adds up `capture_bytes` of the days that could expire. That credits a file to each day that keeps it, also when a day that can't expire keeps it too.
- **Suggested fix:** Count each capture once, and only if every day that keeps it could let it go.
- **Script:** `tests/finds/core/c38_captures_go_in_vain.py`.
