# J432: A recorder's first file is refused after a later one, if the filler has the time of the recorder's start

Status: open. Rank 2, refusal.

- **Found by** the test of [T423](T423.md). Release 0.7.0 has it too.
- **How it shows:** The first file is refused for sharing packets with the second, on a cluster and in `build`. It stays on its tap, and holds the sign-off.
- **Cause:** In the time that both cover, the later file has only its filler. So all of its packets there are found in the first file.
- **Fix:** None. One was tried and undone: a search passed over the first packet if both files began with it. A review showed that files with one real first packet in common then counted it twice, in 760 of 2,000 pairs drawn as the fault runs draw their forks. A silent double count is worse than a refusal. A fix must tell a filler from a packet, perhaps by its lack of addresses. But a fork whose common packet is a real ARP has the same bytes, and would count it twice.
- **Tests:** `test_a_recorders_first_file_counts_after_a_later_one_whose_filler_has_its_time` in `tests/client/test_shared_packets.py` is expected to fail, as is the last step of two cases in `test_stray_beginnings.py`. `test_forks_of_one_packet.py` guards against the fix that was undone.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
