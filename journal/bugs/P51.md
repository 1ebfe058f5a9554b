# P51: a sound pcapng in binary times is refused once a file that starts like it is no longer kept

- **Found by** an independent tester of the fixes to taps and captures. It came with the second fix of [P6](P6.md), and undoes that of [T38](T38.md) for such files.
- **How it showed:** Two captures shared only their first 50 packets. Once the first had left its path, `build` refused the second for good: "it starts like …, which is no longer kept". So it did the sound file after a copy with a spoiled last packet. With decimal times both are taken. It needs a first packet that `editcap` leaves as it is, and some later one that it doesn't.
- **Cause:** `Ledger.relatives` skips its test of `start` for any file that has a rewritten copy. `_shared_in_any_form` in `work/comparing.py` then also tries the other's rewritten identities, which need its bytes, even when the plain ones have shown where the two part. An expired capture has no bytes either.
- **Fix:** A census also has its copy's `start`, so only forms that begin alike are compared. One search serves all forms, and asks a later form only about counts at which the earlier ones differ.
- **Cost:** A census has the new field `rewritten_start`.
- **Test:** `test_binary_times_need_no_more_of_a_file_that_has_gone`, in `tests/build/test_copies.py`.
