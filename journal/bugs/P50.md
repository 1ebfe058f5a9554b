# P50: an `editcap` copy of another length counts a capture's untimed packets again, in 1970

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md).
- **How it showed:** A pcapng had 1,000 packets, and every tenth had no time. After it, a copy of its first 500 added 50 packets to 1970-01-01. A copy of all of it adds none. docs/captures.md says that both count once.
- **Cause:** `editcap` dates such packets 1970, and each day judges by its own ledger, where 1970 has no relative. `_is_counted` in `plan/admission.py` looks across days only for a whole copy.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p50_copy_of_other_length_adds_to_1970.py`.
