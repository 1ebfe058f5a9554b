# P30: A pcapng file that is simply cut is refused if its last packet carries part of an ordinary program

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-9.
- How it showed: Real captures of programs and libraries fetched over HTTP were cut at random bytes. 8 of 3,883 cut pcapng files were refused as damaged, with all their whole packets, and none of the pcap or ERF ones. On a tap, such a file also holds the sign-off. Release 0.5.0 counted them.
- Cause: `_blocks` in `capture/tails.py` takes any word from 1 to 6 that is followed by a length, and by that length again at its end, for a block. An ELF file's tables have those. `check_left_over` never asks whether a cut pcapng packet merely carries it.
- Fix: Inside a cut packet's frame, a block counts as hidden only if it holds a packet that is real or of a near time, and isn't an older one in a sound packet's payload. Beyond the frame, any block still does.
- Cost: None.
- Test: `test_a_cut_block_may_carry_a_programs_tables_or_older_blocks`, in `tests/capture/test_doubts.py`. `test_a_cut_block_hides_no_later_packets` guards the other side.
