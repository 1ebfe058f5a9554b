# P127: an original's appends count twice beside its dated copy, once the first day and 1970 are deleted

- **Found by** an independent tester of captures. It is a variant of [P132](P132.md).
- **How it showed:** A pcapng had 200 packets on each side of midnight, and the 56th was untimed. Its copy by `editcap -F pcap` was sent, and the first day and 1970 were deleted. A watcher then followed the original from its 150th packet on. All was acknowledged, and the second day had 400 packets. So it was with the untimed packet at 136, and with another after midnight. Sent whole, the original is refused.
- **Cause:** `Ledger.unlike_forms` asks `may_be_form_of` of the append, whose census doesn't show the untimed packets before it, and the copy's part in that day shows nothing of 1970. It also leaves out a copy with the same first 100 packets, as `forms_like`. That one is compared and shares nothing, since the parent's identity has parted from it, and `require_distinct` skips a fork before an append's first packet.
- **Fix:** `unlike_forms` looks for untimed packets in the chain's earlier receipts too. After one, the chain ends at a new day that has a capture with a like beginning, unless the earlier days hold that one as well. The watcher then sends the file whole, which is judged as before.
- **Cost:** Such a file is sent once more.
- **Test:** `test_an_append_does_not_go_on_into_a_day_that_has_a_dated_copy`, in `tests/client/test_copy_histories.py`.
