# P152: an untimed packet counts twice, if its dated copy comes in an append that lacks the original's day

- **Found by** an independent tester of captures. It is a variant of [P50](P50.md), and by reading no side effect of a recent fix.
- **How it showed:** The last of a pcapng's 151 packets was untimed, and the file was sent whole. A watcher then followed its copy by `editcap -F pcap`, in parts up to 150 and 151. The day had 151 packets, and 1970 had one more. With parts up to 149 and 151 it is "already counted". In one process, the same came of an append that began with that packet and went on after midnight.
- **Cause:** `judge` in `plan/admission.py` compares an append only in its own days. This one is all in 1970, while the original has the packet in the day of its parent. So `find_clash` meets nothing, and nor does the check of `going_on` in `require_parent`, which needs a comparison.
- **Fix:** `_other_forms` in `plan/admission.py` also looks in the parent's days that the append isn't in. A relative there ends the chain if it is in none of the append's days, and it has an untimed packet or the append has one in second 0.
- **Cost:** Such a file is sent again from its beginning, or [once it is closed](P120.md).
- **Test:** `test_an_append_that_has_only_a_dated_packet_counts_once`, in `tests/client/test_followed_copies.py`, which also has random histories of two watchers.
