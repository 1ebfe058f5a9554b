# O181: a packet that 0.5.0 dated before midnight counts twice, or is lost

Status: fixed.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "Every published matrix counts each acknowledged packet exactly once" (promise P2). A capture that 0.5.0 acknowledged "keeps the packets and hours that it had then", and "sending it again adds none of them" ([Captures](../../docs/captures.md#the-counting-rule)).
- **How it showed:** The 121st of a plain pcap's 200 packets has the second 23:59:59 and 1,000,000 microseconds. Each upload was acknowledged, no capture had expired, and a rebuild of both days changed nothing.
  - 0.5.0 took 121 packets, and this release took all. The days had 201. That needs no deletion. With 999,999 microseconds they had 200.
  - 0.5.0 took all. After the upgrade the second day was deleted, and the file was sent again. The days had 201, and with 999,999 microseconds 200.
  - With the first day deleted instead, they had 199.
- **Cause:** Rule 2 dates that packet in the first day, and rule 3 in the second. `_require_only_new` and `_require_same_dating` in `plan/admission.py` look only at `ledger.olds`, which are the receipts of format 1. `_is_counted` covers rule 2, but only while the other days have all the file's packets.
- **The fix in 0.6.0:** Both checks take receipts of rule 2 too, if the upload has a packet in a day's first second (`_trusted_beginnings`). A remaining day shows the difference if it has a whole file with which the upload begins, and another number of that file's packets (`_is_redated`).
- **Cost:** The refusals that P129 and P160 name.
- **What that left:** A deleted day still takes or misses that packet if the file is sent again shorter than 0.5.0 had it, or if it came or comes in a watcher's appends. No stored sum then covers just the packets in common. [P180](P180.md) has the case of a file that has grown since. To refuse every file of rule 2 that has a packet in a day's first second would stop ordinary days from being filled again. To read the upload by rule 2, as in [O180](O180.md), needs a new question and answer between the coordinator and the node.
- **Fix:** An upload with a packet at exactly midnight can't fill one side of it while the other keeps a receipt of that packet by an old counting rule, unless that is of the very file and has today's sum ([shared-packets](../shared-packets.md#midnight)).
- **Test:** `tests/client/test_misdated_by_rule_2.py`.
