# P16: `-i any` on a link with two VLAN tags gave invented addresses

- **Found by** an independent tester of captures and their compression.
- **How it showed:** Of 300 packets, 200 had invented addresses and 100 none.
- **Cause:** The rest of a tag was looked for only directly after a cooked header that names IP.
- **Fix:** It is looked for wherever the tags end, and before any payload.
- **Cost:** Counting rule 3. `rebuild` mends a day that rule 2 counted.
- **Test:** `test_the_rest_of_a_tag_may_stand_before_any_payload` in `tests/capture/test_doubts.py`.
