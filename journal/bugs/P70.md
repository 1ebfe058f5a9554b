# P70: one CAN frame makes a big-endian cooked capture and its `editcap` copy count twice

- **Found by** an independent tester of the clients and connectors. It is a variant of [P6](P6.md).
- **How it showed:** A big-endian `-i any` capture had 999 IP packets and a first one from a CAN bus. With its copy by `editcap` it gave 2,000. Copies by `tcpdump -r` and `mergecap` do the same, under link types 113 and 276.
- **Cause:** These tools also put a CAN frame's id in their own byte order. `may_be_rewritten` in `native/walk_rewritten.h` knows only NFLOG and pflog.
- **Fix:** Cooked captures that begin alike are [compared by their packets](../rewritten-copies.md) where they seem to part, with CAN ids in either order. So the second of the two is refused, and the day has 1,000.
- **Cost:** A cooked capture's census has one more head.
- **Test:** The CAN cases of `test_a_day_has_each_packet_of_the_longest_form_that_it_took_once`, in `tests/client/test_rewritten_copies.py`.
