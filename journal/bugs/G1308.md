# G1308: an expired key passed for sound, and no message named the remedy

Status: fixed.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** With an expired `machine.pem`, `node --check` said "sound", and the node started and couldn't join. Clients were told to check their client file. Before the end, `health` said only "renew".
- **Cause:** A node checked everything in its key but the date, and a client gave one piece of advice for every failed check of a certificate.
- **Fix:** A node refuses an expired key at its start. That refusal, the client's message and `health` each name `cluster enroll`.
- **Test:** `test_a_machine_whose_key_has_expired_is_told_to_enroll_again_and_so_are_its_callers` in `tests/site/test_keys.py`.
