# R227: A chosen key still takes both ends of a link under other names

Status: open. Rank 3.

- **Found by** an independent tester of the readers. It is a variant of [R202](R202.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** `@FILE:ip` selects both `src_endpoint.ip` and `dst_endpoint.ip`, or both `attacker.ip` and `victim.ip`, with no note. Under `source` and `destination` it is refused. The manual names only those two.
- **Cause:** `are_two_sides` in `analysis/lists/headings.py` needs headings that are made wholly of known words.
- **Fix:** None yet. Also take two keys for sides if they differ only in `src` and `dst`, or the like.
- **Test:** `tests/finds/readers/r227_both_endpoints_share_a_chosen_key.py`.
