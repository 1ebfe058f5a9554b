# P70: one CAN frame makes a big-endian cooked capture and its `editcap` copy count twice

- **Found by** an independent tester of the clients and connectors. It is a variant of [P6](P6.md).
- **How it showed:** A big-endian `-i any` capture had 999 IP packets and a first one from a CAN bus. With its copy by `editcap` it gave 2,000. Copies by `tcpdump -r` and `mergecap` do the same, under link types 113 and 276.
- **Cause:** These tools also put a CAN frame's id in their own byte order. `may_be_rewritten` in `native/walk_rewritten.h` knows only NFLOG and pflog.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p70_can_frame_doubles_a_copy.py`.
