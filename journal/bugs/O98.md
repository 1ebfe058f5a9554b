# O98: a restore drops an old catalog's `tap add`, and a day is then published without that tap

- **Found by** an independent tester of the operator's tools.
- **Promise:** After a restore every acknowledged tap "comes back as it was" (docs/operations.md), and a day waits for every listed tap. The list of what an old catalog adds doesn't name taps, but nothing says that they are dropped.
- **How it showed:** A tap has sent a file, and isn't listed. The histories part, and the old catalog acknowledges `tap add` of it. After "Restored." the tap is unlisted. The next day is published as soon as the other tap signs off, and its readers get no note. If the lost history had never heard from the tap, it stays listed.
- **Cause:** `merge` in `control/merging.py` takes each `tap/` key from the first history that has it. Any tap that has ever sent, or was retired, has such a key.
- **Fix:** The catalog notes when each tap was last listed or retired. What a history has set since they parted stands, and the tap is listed if two disagree. For a history that 0.5.0 ran, the tap is compared with the record that they shared.
- **Cost:** One more key for each tap.
- **Test:** `tests/simulation/test_restored_taps.py`. The tester's script passes.
