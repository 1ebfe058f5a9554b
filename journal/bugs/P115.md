# P115: a pcapng and its copy count twice, if only an earlier section has an interface in picoseconds

Status: open.

- **Found by** an independent tester of the rule for copies. It is a variant of [P94](P94.md).
- **How it showed:** A pcapng had two sections, as `cat` of two files gives. The first had a second interface in picoseconds. With its copy as pcap, 400 packets gave 800. With one section, the copy is refused.
- **Cause:** `count_piece` in `capture/pieces.py` sets `changeable` from the interfaces at the file's end, and a new section forgets the earlier ones.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p115_picoseconds_in_an_earlier_section.py`.
