# P91: after 1970-01-01 is deleted, a copy is acknowledged without its untimed packets

- **Found by** an independent tester of the rule for copies. It is a variant of [P72](P72.md) and [P80](P80.md).
- **How it showed:** A copy of the first 300 packets was sent, and then the original of 400. 1970-01-01 was deleted. A copy of all 400 was acknowledged, and all days together had 370.
- **Cause:** `_is_counted` in `plan/admission.py` adds up the census of the twin, not what its receipt has added. The original added only from packet 300, so 1970 is not asked for the untimed packets before that.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p91_copy_acknowledged_without_1970.py`.
