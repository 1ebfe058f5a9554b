# P115: a pcapng and its copy count twice, if only an earlier section has an interface in picoseconds

- **Found by** an independent tester of the rule for copies. It is a variant of [P94](P94.md).
- **How it showed:** A pcapng had two sections, as `cat` of two files gives. The first had a second interface in picoseconds. With its copy as pcap, 400 packets gave 800. With one section, the copy is refused.
- **Cause:** `count_piece` in `capture/pieces.py` sets `changeable` from the interfaces at the file's end, and a new section forgets the earlier ones.
- **Fix:** The reader remembers it across sections, and a segment has it if any of its pieces has.
- **Cost:** None.
- **Test:** `test_a_copy_counts_once_if_only_a_second_interface_is_rewritten`, in `tests/client/test_rewritten_copies.py`.
