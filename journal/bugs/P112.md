# P112: after an upgrade from 0.4.0, the pcapng of a tap's next boot is refused as a conversion

- **Found by** an independent tester of the rule for copies. 0.4.0 takes the file, and 0.5.0 refuses it too.
- **How it showed:** 0.4.0 built a pcapng whose clock ran from 20 s to 49 s in 1970 and was then set. The file was removed. The next day's boot, with other packets at other times from 20.001 s on, was refused as "a conversion of" it. The message gives no way to go on. A boot whose capture begins at 80 s is taken.
- **Cause:** `_looks_alike` in `work/old_copies.py` refuses any file that the same tap began during an old pcapng that is no longer kept. A clock that starts in 1970 passes the same seconds at every boot.
- **Fix:** In 1970 a shared second is no evidence, and [the cells](J10.md) decide, unless the upload is shorter and that day has no matrix. Two files with no other day in common, of which the upload has under 100 packets in 1970, aren't compared at all.
- **Cost:** A part from the middle of such an old file, which begins in 1970 and goes on beyond its end, counts again, as it does beside a kept file.
- **Test:** `test_the_next_boot_of_a_tap_whose_clock_starts_in_1970_is_taken_on_its_senders_word`, in `tests/releases/test_old_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
