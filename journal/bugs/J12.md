# J12: `hunt` missed some lasting events and slow scans

A review of the project's own records found both. An event that the oldest and the latest earlier day had, but most days between didn't, was never a candidate. And only 2,000 sources were checked for a slow scan.

The survey compared with only those two days, and the candidates for slow scans shared the limit of the others.

The survey has [half of the earlier days](../hunt.md#half-of-the-earlier-days), so any majority includes one. Every candidate for a slow scan is looked up in each day, and only those that could qualify in the days' sum.
On generated days in memory, with seven earlier ones, a hunt took 1.8 to 2.1 s of CPU against 1.7 to 2.4 before at 20 million packets a day, and 0.14 against 0.12 at 600,000. With 60 earlier days the small one took 0.54 s against 0.20.
The cost on a cluster was not measured. With two seeds, `python -m bench.hunt` gives the same table and false alarms as before.

The review also noted that a day on which the whole network rises gives hundreds of findings, and that nothing has been tried on real traffic. Both still hold. Such findings follow the stated rules, since each of those hosts did surge.

In `tests/analysis/test_hunt.py`, `test_an_event_is_news_unless_any_earlier_day_had_it` and `test_a_slow_scan_is_found_among_thousands_that_might_be_one` show it.
