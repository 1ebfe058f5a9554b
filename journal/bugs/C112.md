# C112: the room that a rebuild's draft took cost another day its captures and a replaced version

- **Found by** a review of rebuilds in steps, as a lead, and shown by the developer who fixed it.
- **How it showed:** A file would have fitted, but for a draft. The rebuild's next step failed and rested, and meanwhile the oldest day's captures went.
- **Cause:** A running round keeps captures from going, and its blobs count as garbage. A draft between two steps does neither.
- **Fix:** While any day has a draft, neither captures nor replaced versions go early (`control/room_maker.py`). It can't last, since a rebuild that fails on full disks is called off, and a third failure drops the draft.
  Deleting needed no change: `delete` and expiry refuse a day that is owed a rebuild, and `delete --give-up` drops the draft with the record.
- **Cost:** A file that needs room waits for such a rebuild, as it does for one in a single round.
- **Test:** `test_the_room_of_a_rebuilds_draft_costs_no_capture_and_no_version`, in `tests/placement/test_wants.py`.
