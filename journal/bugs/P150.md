# P150: a pcapng in binary times and its copy count twice, if a watcher follows both

- **Found by** an independent tester of captures. It is a variant of [P132](P132.md) that needs no deletion, and by reading no side effect of a recent fix.
- **How it showed:** A watcher sent a pcapng in binary times in two parts, up to packets 130 and 190. Its copy by `editcap -F pcapng` was then followed in parts up to 110 and 190. All was acknowledged, and the day had 250 packets. If the copy's first part is the longer one, it is refused. With parts up to 250 and 400, and then up to 180, 250 and 400, a copy of a copy gave 550 of 400. [Taps](../../docs/taps.md#sending-twice-is-safe) promises that such a copy counts once or is refused.
- **Cause:** For an append, `Ledger.relatives` keeps only receipts that begin alike or are in `going_on`. The original's first part has a rewritten start, so it is compared. Its appends have none, so they are left out, though the copy's append goes past the first part's end. For a whole file, the same function adds the appends of each like capture.
- **Fix:** A chain ends at an append in its range whose beginning is another form of its own (`Ledger.appends_of_copies`). The watcher then sends the file whole, which is judged as before.
- **Cost:** Such a file is sent again from its beginning, or [once it is closed](P120.md). Each append looks through its capture's receipts once more.
- **Test:** `test_binary_times_and_their_copy_count_once`, in `tests/client/test_followed_copies.py`, which also has random histories of two watchers.
