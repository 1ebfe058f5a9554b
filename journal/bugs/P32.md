# P32: A sound pcapng file is refused if a sliced packet carries a capture's header before a custom block

Status: open. Rank 3, promise.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-2 and CAP-7. No packet's contents get a sound file refused.
- How it shows: A packet is the start of a pcap file's transfer, cut to 128 bytes, and a custom block (0xBAD) follows it. The file is refused as appended to a cut one, though every block's two lengths agree. Release 0.5.0 counted it.
- Cause: The walk doubts a packet block before any type above 10. `Doubt.check_before` then looks for headers inside it, even if what follows is a whole, valid block.
- Suggested fix: Look inside only if what follows is no block whose two lengths agree.
- Script: `tests/finds/captures/p32_sound_pcapng_refused_before_a_custom_block.py`.
