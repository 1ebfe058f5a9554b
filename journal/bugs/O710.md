# O710: A mending that doesn't fit stops the uploads

- **Found by** an independent tester of the operator's tools. It is what the fix of [O706](O706.md) leaves.
- **How it showed:** A day has lost one tile, and the disk has room for less than a second copy of the day. `archive DAY --from`, which `health` advises, fills the disk and keeps it full for 120 s. Taps are told meanwhile that "too many disks are full". The day is not mended, though the lost tile would fit.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive". docs/placement.md has what doesn't fit crowd no upload out.
- **Cause:** `_mend` in `archive/taking_back.py` writes the whole day anew, and doesn't go through `Room.taking` as `_take_back` does.
- **Fix:** A mending asks for room first too. The day's own lists may be lost, so it goes by the size of the archive's largest version with no more packets.
- **Not changed:** A mending still needs room for a second copy of the whole day. Without that it fails, and says how much.
- **Test:** `test_nor_is_a_mending` in `tests/site/test_room_for_days.py`.
