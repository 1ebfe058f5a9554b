# P622: A time or counter straight after an interface's name passes for another interface

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** `tcpdump -w eth0%Y%m%d%H%M%S.pcap` was restarted with a short overlap. One of its two files was refused, and the day had 34 of 50 packets. A long overlap is refused too if each writer stamps its own packets, as in the script. The names `eth0`, `eth01` and `eth02` of `tcpdump -C -w eth0` fall under the same rule, as do `eth0run1` and `eth0run2`. The code before [telling writers apart](../telling-writers-apart.md) was exact, and release 0.7.0 refuses such files too.
- **Promise:** A restarted writer's overlapping files count once (docs/captures.md).
- **Cause:** `_SOURCE` in `plan/writers.py` takes all the digits and letters that follow for the interface's name, and `NAMED_APART` overrules all else.
- **Fix:** Of seven or more digits in a row, only the first belongs to the interface. So does a leading zero alone, in a name that a kernel gives. `port01` and `thread01` keep their numbers.
- **Still open:** `eth1` and `eth12` may be two interfaces, and `eth0run1` has the form of `enp0s1`. Such a restart is refused, or counts twice if it is short. To take them for one writer would lose packets of two. An extract of under eight packets that is named `port443.pcap` likewise gets its whole `eth0` file refused.
- **Cost:** `eth10` and `eth11` are no longer told apart by name if a time follows at once, and nor are `eth01` and `eth02`.
- **Test:** `test_a_time_or_a_counter_after_an_interface_names_no_other` in `tests/client/test_telling_writers_apart.py`, which has expected failures for what is open.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
