# J462: An archive lacks acknowledged strays even after a run

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** A run brought a day back for its strays and exited 0. The archive's readers lacked them, with no caveat, until a second run. By the code, a `publish` just after the first could miss them too.
- **Cause:** The run ended with the take-back, and the cluster takes the strays in afterwards.
- **Fix:** `publish` waits until they are taken in. The run publishes the day, waits for its bytes and copies that version.
- **Cost:** Such a run takes one publication longer.
- **Left:** Before an admin's next run at the home, archives lack them as they lack a late file, since a cluster never writes to an archive.
- **Test:** `come_back`, which most tests call in `tests/site/test_waiting_strays.py`.
