# P32: A sound pcapng file is refused if a sliced packet carries a capture's header before a custom block

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-2 and CAP-7. No packet's contents get a sound file refused.
- How it showed: A packet is the start of a pcap file's transfer, cut to 128 bytes, and a custom block (0xBAD) follows it. The file is refused as appended to a cut one, though every block's two lengths agree. Release 0.5.0 counted it.
- Cause: The walk doubts a packet block before any type above 10. `Doubt.check_before` then looks for headers inside it, even if what follows is a whole, valid block.
- Fix: A packet is searched only if what follows is no whole block whose two lengths agree.
- Cost: None.
- Test: `test_a_sliced_packet_may_carry_a_header_before_any_block`, in `tests/capture/test_doubts.py`.
