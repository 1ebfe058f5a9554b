# T164: without leases, writers named `mon0` and `mon1` pass for one, and a day is signed off early

- **Found by** an independent tester of the taps. It is a variant of [T190](T190.md), with names of the form that the manual advises.
- **How it showed:** The watcher could take no lease. `mon0-TIME.pcap` of yesterday was still open when `mon1-TIME.pcap` had today's packets, and yesterday was signed off at once. So it was with `enp59s0f0` and `enp94s0f0`, but not with `eth0` and `eth1`.
- **Cause:** In `client/series.py`, `_TIME_WORD` takes `mon` for Monday, and the end of `team0` or `stream0` for "am", so their digits join a time. `_NUMBER` drops two digits before a letter. `_pattern_of` also gives one pattern for `eth0.100` and `eth0.200`, and in dumpcap's names for `eth10` and `eth11`, or `ens192` and `ens224`.
- **Fix:** The rule of [T190](T190.md) is turned round. Only a whole timestamp or a rotator's counter is left out of a name, and every other digit and word is the writer's own.
- **Cost:** That of T190.
- **Test:** `test_on_nfs_a_day_waits_until_each_writer_has_rotated_whatever_its_names`, in `tests/client/test_shared_folder.py`.
