# P113: an original is acknowledged without its untimed packets, once a short copy has refilled some of 1970

- **Found by** an independent tester of the rule for copies. It is a variant of [P80](P80.md).
- **How it showed:** A watcher sent a copy by `editcap` as 300 packets, 30 of them dated 1970, and an append of 100 with none. 1970-01-01 was deleted, and a copy of the first 120 was sent. The original was then "already counted", and all days had 382 of its 400 packets.
- **Cause:** For the earlier days of an append, `lacks_a_day` in `plan/dated_copies.py` accepted any receipt with the same head. `require_parent` asks for the one that ends with the parent's identity in that day.
- **Fix:** It asks for that receipt too, so the original is refused.
- **Cost:** If that receipt has been compacted into a longer one, an original that is a duplicate may be refused instead.
- **Test:** `test_a_short_copy_does_not_make_up_for_the_deleted_day_of_an_append` in `tests/client/test_rewritten_copies.py`.
