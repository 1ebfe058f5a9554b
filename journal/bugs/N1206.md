# N1206: a failing remark stopped its day, and a record that can't be decoded every coordinator

Status: fixed for a day's own records.

- **Found by** a review of 0.10.0, by reading. No input is known for either, so the tests plant them.
- **Cause:** A round worked out gaps, overlaps and drops in one step with the counts. A coordinator decoded all days' records as it loaded, and so did each one after it.
- **Fix for remarks:** If they fail or can't be stored, the round logs that and publishes. Its manifest is `unchecked`, which readers are told, and the next round tries again.
- **Fix for records:** A day whose record, versions, retractions or notes of equal files can't be decoded gets a stand-in in memory (`store/undecodable.py`). It is an alarm in `health`, refuses uploads, readers and changes, keeps its blobs, and passes through a restore untouched. `delete --give-up` ends it. A receipt that can't be decoded fails only what needs that day's receipts.
- **What failed:** The stand-in was first an open day, so that its round would raise the alarm. A loop then tried to change it, was refused, and ended 87 terms in 200 simulated seconds. It is now in no loop's list.
- **Cost:** While any day's receipts can't be read, no capture is deleted, as before. Each such record is decoded twice at a takeover.
- **What is left:** A range of `all` passes over such a day, as over an unpublished one. A record that isn't a day's, such as a token's or a lease's, and the digests of a day's archived versions, still stop a coordinator. No stand-in was built for those. A day has a safe one, which refuses and keeps everything, but to pass over a revocation, a lease or a node's record would let in a token or delete blobs on a guess.
- **Test:** `tests/analysis/test_unchecked_days.py`, and `test_a_record_that_cannot_be_decoded_stops_only_its_day_and_costs_it_no_blob` in `tests/simulation/test_contained_faults.py`. `test_a_tokens_record_that_cannot_be_decoded_stops_no_coordinator` there is expected to fail.
