# R505: A follower never tells of a day's second outage or small sweep

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A server that is always on is silent in hours 3 and 4, and again from hour 15 to 17. `hunt --follow` prints the first outage and never the second, and `hunt` lists one finding with all five hours. It is the same for a host that tries 28 new inside addresses in the morning and 42 others in the afternoon. By reading, it is the same for a tap that falls quiet twice. Release 0.7.0 told of no second incident of any kind, so the script can't run on it.
- **Promise:** docs/hunting.md says that three hours without it end an incident, and that `--follow` prints each new finding once.
- **Cause, before the fix:** `silences` and `new_peers` in `analysis/hunt/rules.py` give one event for the whole day, as `quiet_taps` does. `_new_id` in `follow.py` takes a finding for reported if it shares any hour with one that was.
- **Fix:** Silences, quiet taps and new peers are cut at each pause, and a follower tells quiet taps apart by their hours too. See [hunt-episodes](../hunt-episodes.md#only-in-the-hours-that-they-share).
- **Cost:** The rows that stand out are read again.
- **Test:** `tests/analysis/test_hunt_pairs.py`. The script and its variant passed before the test replaced them.
