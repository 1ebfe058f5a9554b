# P94: CAN frames make a big-endian pcapng and its copy count twice, if its first packet is of another link type

- **Found by** an independent tester of the rule for copies. It is a variant of [P70](P70.md).
- **How it showed:** A pcapng had an Ethernet interface and a cooked one with CAN frames. With its copy by `editcap`, 400 packets gave 800. If a CAN frame comes first, the copy is refused.
- **Cause:** `near_heads` in `capture/rewriting.py` sees only the first packet, and `may_be_rewritten` in `native/walk_rewritten.h` knows no CAN ids. So `Segment.may_be_form_of` is false, and the two are never compared by their packets.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p94_can_on_a_second_interface.py`.
