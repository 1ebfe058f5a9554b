# N1101: a halted catalog took an admin's token that had just been revoked

- **Found by:** the fault run of a restore under load, on a busy machine.
- **How it showed:** Five of six nodes were killed 20 ms after a revocation had returned, and the catalog went back. Until the restore, that token could read the status.
- **Cause:** By reading and by the test below, since the run kept no labels. A node answered the heartbeat that told of the revocation before its label was saved. A halted catalog takes the admins of the newest label.
- **Fix:** A node whose saved label names an admin that has gone saves it before it answers. That costs one write for each such revocation.
- **Test:** `tests/simulation/test_first_token.py::test_every_label_has_lost_an_admins_token_once_its_revocation_returns`.
