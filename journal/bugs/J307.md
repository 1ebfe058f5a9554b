# J307: `hunt` joins two scans, and lists some floods as transfers

- **Found by** a review of the project's records, and then reproduced by the tests.
- **How it showed:** Scans of 5,000 addresses at 03:00 and of 700 at 18:00 are one finding, with both hours and the value 5,000. A flood of which one source has half, or whose victim answers with 13 times the packets, is listed as transfers.
- **Cause:** An event is one rule for one address and day. A flood is told from a transfer by shares of packets alone.
- **Fix:** The scans are two findings now: see [hunt-episodes](../hunt-episodes.md). A flood with one large source is a flood if the sources beyond the three busiest would be one by themselves, and have an eighth of its packets.
- **Cost:** A download that arrives in the same hour as such a flood is counted into it, and since [R521](R521.md) is listed beside it too.
- **No fix is possible for the long replies.** Two days have equal counts, and need different names. On the first, ten bots send a web server 3,000 packets each in hour 9, and it answers each with 40,000: a flood.
  On the second, that host uploads 40,000 packets to each of ten outside addresses in hour 9, which acknowledge with 3,000 each: ten transfers, perhaps a theft.
  Every cell of every hour is the same. So are the bytes, with small packets in and full ones out, and the service can be tcp/443 in both. Only who opened the connections differs, and no matrix holds that. The finding's `drill` shows the ports, while the captures are kept.
- **Test:** `tests/analysis/test_hunt_episodes.py`, and `tests/analysis/test_hunt_open_cases.py`, in which the long replies are an expected failure.
- **Ended** for days that have the table, by [the redesign](../hunt-on-the-table.md), which also replaced the tests above: `test_each_incident_is_one_finding_and_nothing_else_is` in `tests/analysis/test_hunt_table.py`.
