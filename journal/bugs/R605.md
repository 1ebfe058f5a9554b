# R605: A slow sweep hides a burst to servers that the host already knew

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** A host tries two new inside addresses in each hour, with one packet each. In hour 17 it sends 20,000 packets to 20 inside servers that it also used the day before. `hunt --all` lists only a scan of 48 destinations. Without the sweep it lists the burst. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a change from 2,000 packets in an hour. This is a variant of [R524](R524.md).
- **Cause:** `accounts_for` in `analysis/hunt/incidents.py` lets a sweep take in any number of inside packets, since a new neighbour may get many. It doesn't ask whether they went to new ones.
- **Suggested fix:** Join a rise to a sweep only if most of it is on new links, which `New.PACKETS` counts.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r605_a_slow_sweep_hides_a_burst_to_known_servers.py`.
