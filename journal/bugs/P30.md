# P30: A pcapng file that is simply cut is refused if its last packet carries part of an ordinary program

Status: open. Rank 3, promise.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-9.
- How it shows: Real captures of programs and libraries fetched over HTTP were cut at random bytes. 8 of 3,883 cut pcapng files were refused as damaged, with all their whole packets, and none of the pcap or ERF ones. On a tap, such a file also holds the sign-off. Release 0.5.0 counted them.
- Cause: `_blocks` in `capture/tails.py` takes any word from 1 to 6 that is followed by a length, and by that length again at its end, for a block. An ELF file's tables have those. `check_left_over` never asks whether a cut pcapng packet merely carries it.
- Suggested fix: Ask for a packet block with a known interface, fitting lengths and a near time. Pass over what lies inside the captured length of a cut block whose IP header fits.
- Script: `tests/finds/captures/p30_cut_pcapng_refused_for_a_programs_bytes.py`.
