# P40: A pcap that is simply cut is refused if its last packet has bytes that spell a time within a year

- Found by: an independent tester of the clients and connectors.
- Promise: CAP-9. It is P21 and P30 again, for pcap.
- How it showed: tcpdump captured a pcapng file of text lines being fetched over TCP, and 13 of 789 cuts of that capture were refused as "damaged, and not just cut". With 110,000 cut packets of ordinary files under `/usr`, 6 were refused, all with cursor images. All whole packets are refused with the file, and on a tap it holds the sign-off.
- Cause: `whole_records` in `capture/tails.py` takes any 16 bytes for a hidden record if they give a time up to 366 days ahead and small lengths, and zeros or the cut come after it. It needn't hold a packet: one had a wire length of 6. `_carries` in `capture/doubts.py` excuses only older times. In 2027 those words end in the letters k, l or m.
- Fix: As in pcapng, such bytes are the cut packet's own if that packet is sound, and they hold no packet and are a day or more ahead.
- Cost: None.
- Test: `test_a_cut_packet_may_carry_a_far_time_and_small_numbers`, in `tests/capture/test_chance.py`.
