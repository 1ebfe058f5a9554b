# T45: One flipped bit in a watcher's notes has the rest of an open file miscounted, and the file removed

Status: open. Rank 2, loss.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: B2, API-9 and SEND-19. A tap's notes are never proof.
- How it shows: The watcher is restarted part way through an open file, with one bit of the link type flipped in its notes. The other 4,000 of 5,000 packets are acknowledged in false cells, with no word of damage, and `--remove-sent` removes the file.
- Cause: A `Mark` has no checksum, and nor has SQLite. `Chain.resume` checks the file's bytes against the mark's digest, but takes `parent.framing` on trust. The cluster's `require_parent` doesn't check it either, so both read the append alike, and the mark that results says that the whole file is held.
- Suggested fix: Store a hash with each mark, and drop one that fails it. For marks with none, walk the bytes that `resume` reads anyway, and compare the framing.
- Script: `tests/finds/taps/t45_damaged_notes_miscount_an_open_file.py`.
