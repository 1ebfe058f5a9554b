# P123: a pcapng with an impossible time and its copy as pcap count twice

- **Found by** an independent tester of the rule for copies. It is a variant of [P6](P6.md).
- **How it showed:** The sixth of 400 packets had a timestamp of all ones, which counts as none. With its copy by `editcap -F pcap`, `build` gave 800 packets. With that packet at number 151, it gave 650.
- **Cause:** `note_rewritten` in `native/walk_rewritten.h` and `_becomes` in `capture/rewriting.py` expect every untimed packet at second 0 in a copy. That holds for a simple packet block, but here `editcap` keeps the low 32 bits of the second. So the two pass for a true fork.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p123_copy_of_an_impossible_time.py`.
