# O29: one flipped bit in one copy of a large capture made the migration delete all its copies

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A capture of 400 MB was named as lost, and its two sound copies were deleted.
- **Cause:** The parser met the damage before the checksum did, and only a failed checksum led to the next copy.
- **Fix:** After a refusal the copy is read to its end. If its checksum fails, the next copy is taken. What is left of a capture that can't be read at all is kept until `discard`.
- **Cost:** None.
- **Test:** `test_a_copy_whose_damage_the_parser_meets_first_gives_way_to_the_next`, in `tests/releases/test_edges.py`.
