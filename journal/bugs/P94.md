# P94: CAN frames make a big-endian pcapng and its copy count twice, if its first packet is of another link type

- **Found by** an independent tester of the rule for copies. It is a variant of [P70](P70.md).
- **How it showed:** A pcapng had an Ethernet interface and a cooked one with CAN frames. With its copy by `editcap`, 400 packets gave 800. If a CAN frame comes first, the copy is refused.
- **Cause:** `near_heads` in `capture/rewriting.py` sees only the first packet, and `may_be_rewritten` in `native/walk_rewritten.h` knows no CAN ids. So `Segment.may_be_form_of` is false, and the two are never compared by their packets.
- **Fix:** A census notes whether any interface has a link type that `editcap` swaps, or ticks that it overflows. Such a file is compared by its packets with those that begin like it, so the copy is refused. A second interface in picoseconds had the same bug.
- **Cost:** A census has the new field `changeable`.
- **Test:** `test_a_copy_counts_once_if_only_a_second_interface_is_rewritten`, in `tests/client/test_rewritten_copies.py`.
