# H606: One stray time makes a watcher sign off a day that lacks its whole tap, and no reader is told

- **Found by** an independent tester of the core, in a record of clients' requests. Release 0.7.0 has it too. [O522](O522.md) notes that such a sign-off is still given, but not what it hides.
- **How it showed:** Two taps were listed, and east had sent nothing of a day. Its watcher then sent a file of three days later, with one packet dated in that day, and signed that day off. The day was published with half its packets and no caveat, neither `unsigned` nor a gap. It was the same if the day had already been published without east. Without the wrong time, readers were told "no sign-off from east". It takes no fault.
- **Promise:** An incomplete matrix is never published as complete (the brief). "Whoever signs off, readers are told of each stretch that the tap's files don't cover" (docs/taps.md).
- **Cause:** The watcher signs off every day of an acknowledgement, its `stray_days` too. `Coverage.adding` in `plan/coverage.py` passes over a receipt with only strays, and a tap with no other receipt gets no gap.
- **Fix:** A tap that has only strays in a day has a gap of that whole day, whoever signs off. That alone still let a stray have the day published early, and lose its `unsigned` caveat. So a watcher also owes no sign-off for such a day. It still notes the file, since a deletion counts it.
- **Cost:** A quiet link whose few real packets of a day all pass for strays needs `send --done`, like one with none. A version that release 0.7.0 published keeps the gaps that it stored.
- **Tests:** `test_a_stray_does_not_hide_that_a_day_lacks_all_of_its_tap` in `tests/client/test_stray_times.py`, and `test_a_stray_packet_signs_no_day_off` in `tests/client/test_sign_off.py`.
- **The same mistake elsewhere:** A stray could pass for a tap's newest packet, and hide its lag. It no longer does: see `test_a_stray_packet_hides_no_lag`.
- **A later find:** An append of nothing but a stray still passed for real time ([T621](T621.md)).
