# O18: the migration deleted a capture that the new parser refused

- **Found by** an independent tester of the operator's tools.
- **How it showed:** An acknowledged file of an unpublished day lost all its copies, and `health` advised sending it again, which was refused.
- **Cause:** A refusal was taken for a loss.
- **Fix:** Its bytes are stored with three copies, which audits keep up and which expire as usual. Its old leaves stand for it in rounds and rebuilds, and the log names it with the cause. Readers of kept captures leave it out, and say so.
- **Cost:** One optional field in a segment.
- **Test:** `test_a_capture_that_this_release_refuses_is_kept_and_counts_as_it_did`, in `tests/releases/test_edges.py`.
