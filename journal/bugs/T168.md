# T168: a short copy settles the debt of a whole file that has gone unsent

- **Found by** an independent tester of the taps. It is a variant of [T161](T161.md).
- **How it showed:** During an outage the watcher saw `a.pcap`, beside an `a.pcap.gz` that was cut short, as a killed gzip leaves it. The watcher was stopped, and `a.pcap` was removed. It then sent the cut copy, and signed the day off with 5,175 of 10,200 packets. It holds the day if there is no such copy.
- **Cause:** A `Debt` has no length, so `Owed.settle` in `client/owed.py` drops it for any file with the same first packet.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t168_short_copy_settles_the_whole_file.py`.
