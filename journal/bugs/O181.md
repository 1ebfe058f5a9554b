# O181: a packet that 0.5.0 dated before midnight counts twice, or is lost

Status: open. Rank 2, loss and wrong answer. It is [P129](P129.md) and [P160](P160.md) for 0.5.0, whose fixes cover only 0.4.0. It is a side effect of the fix of [P13](P13.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** "Every published matrix counts each acknowledged packet exactly once" (the brief). A capture that 0.5.0 acknowledged "keeps the packets and hours that it had then", and "sending it again adds none of them" ([Captures](../../docs/captures.md#the-counting-rule)).
- **How it showed:** The 121st of a plain pcap's 200 packets has the second 23:59:59 and 1,000,000 microseconds. Each upload was acknowledged, no capture had expired, and a rebuild of both days changed nothing.
  - 0.5.0 took 121 packets, and this release took all. The days had 201. That needs no deletion. With 999,999 microseconds they had 200.
  - 0.5.0 took all. After the upgrade the second day was deleted, and the file was sent again. The days had 201, and with 999,999 microseconds 200.
  - With the first day deleted instead, they had 199.
- **Cause:** Rule 2 dates that packet in the first day, and rule 3 in the second. `_require_only_new` and `_require_same_dating` in `plan/admission.py` look only at `ledger.olds`, which are the receipts of format 1. `_is_counted` covers rule 2, but only while the other days have all the file's packets.
- **Fix:** None yet. Let both checks take receipts of rule 2 too. In place of the migration's mark, a day that has an equal receipt shows the difference: its census has another number of packets than the upload has in that day.
- **Test:** `tests/finds/operator/o181_packet_that_050_misdated.py`, also with `--first` and `--grown`. It needs 0.5.0 in `$HYPERSUM_OLD`.
