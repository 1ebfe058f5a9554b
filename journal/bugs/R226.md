# R226: A record whose end comes before its start loses its range

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is a variant of [R203](R203.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** `end: 10.0.0.50` above `start: 10.0.0.5`, which is the order of sorted keys, selects 2 addresses for 46, with no note. So do `field` and `value` pairs with `end_ip` first. In the other order both are refused, as the manual says.
- **Cause:** `Fields` in `analysis/lists/layout.py` remembers only a first address.
- **Fix:** None yet. Remember a last address too, but mind [R222](R222.md).
- **Test:** `tests/finds/readers/r226_sorted_fields_lose_their_range.py`.
