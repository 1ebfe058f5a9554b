# T45: One flipped bit in a watcher's notes has the rest of an open file miscounted, and the file removed

- Found by: an independent tester of the fixes to taps and captures.
- Promise: B2, API-9 and SEND-19. A tap's notes are never proof.
- How it showed: The watcher is restarted part way through an open file, with one bit of the link type flipped in its notes. The other 4,000 of 5,000 packets are acknowledged in false cells, with no word of damage, and `--remove-sent` removes the file.
- Cause: A `Mark` has no checksum, and nor has SQLite. `Chain.resume` checks the file's bytes against the mark's digest, but takes `parent.framing` on trust. The cluster's `require_parent` doesn't check it either, so both read the append alike, and the mark that results says that the whole file is held.
- Fix: `resume` parses the bytes that it reads anyway, and goes on only if they give the same mark. Otherwise the watcher says so and sends the file from its beginning. Unlike a checksum, this also covers notes of 0.5.0.
- Cost: A restart parses each open file once, where it only hashed it. This was not timed.
- Test: `test_a_damaged_mark_is_reported_and_its_file_sent_from_the_beginning`, in `tests/client/test_live.py`.
