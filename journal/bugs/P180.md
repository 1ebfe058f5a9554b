# P180: a packet that 0.5.0 misdated counts twice, or is lost, if its file grew between the upgrade and a deletion

Rank 2, loss and wrong answer. It is a case that the fix of [O181](O181.md) leaves and doesn't name, and no side effect.

- **Found by** an independent tester of captures.
- **Promise:** "Every published matrix counts each acknowledged packet exactly once" (promise P2). After a deletion of some of its days, "a whole file of which 0.5.0 dated a packet in another day" is refused "if it is sent again at that length or a greater one" ([Captures](../../docs/captures.md#the-counting-rule)).
- **How it showed:** The 121st packet of a plain pcap has the second 23:59:59 and 1,000,000 microseconds. 0.5.0 took 200 packets, and this release took the file at 250. Each upload was a whole file and was acknowledged, and a rebuild of both days changed nothing.
  - The second day was deleted, and the 250 were sent again. The days had 251. With 999,999 microseconds they had 250.
  - The first day was deleted, and 300 were sent. The days had 299.
  - Without the upload of 250 before the deletion, the file is refused, as promised.
- **Cause:** Both are in `plan/admission.py`. An upload isn't compared with a day that has an equal receipt, so `_trusted_beginnings` doesn't find the 200 there. And `_is_redated` judges a beginning only if it ends just where the day's new packets begin, which is now at 250.
- **Fix:** `_redated` puts the same question to the whole files that the day has taken since, as to the upload. The receipt of the 250 shows that the day has another number of the first 200 packets than today's rule gives it. The change only adds refusals, and for a sound file the two numbers are equal.
- **Cost:** Such a file is refused, at any length that crosses midnight, until its other day is deleted too. The cases that O181 leaves open remain, and so does a file that grew by appends, or after a copy that parts from it had added some of its new packets.
- **Test:** `test_a_file_that_has_grown_since_fills_just_one_day_only_if_it_is_known_to_be_sound`, in `tests/client/test_misdated_by_rule_2.py`. The tester's script passes plain, with `--first --longer` and with `--control`.
