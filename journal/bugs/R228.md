# R228: Wrapped cells lose their extents if their row is wrapped too

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is a variant of [R206](R206.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** The row `{"f": [{"v": "10.0.0.0"}, {"v": "10.0.0.255"}]}`, shaped as by BigQuery and with no schema, selects 2 addresses for 256, with no note. With `24` as its second cell it selects one, and so does a row of `VarCharValue` under `Data`.
- **Cause:** `Json._records` in `analysis/lists/documents.py` unwraps cells only in an array directly inside an array.
- **Fix:** None yet. In an array, take an object whose only value is an array of wrapped cells for that array.
- **Test:** `tests/finds/readers/r228_wrapped_rows_lose_their_extents.py`.
