# R23: a few packets hid a dead tap from `hunt`

An independent tester of the clients and connectors found it. A tap that had 36,000 packets the day before and 5 on the day gave no `quiet-tap`.

Any packet made the day's own hours the tap's usual rate, which was then too low to judge.

The rate is the larger of the day's and the latest earlier day's. A tap with under 1% of its rate doesn't set an hour's level, or a lone tap's trickle would pass for a quiet network. A tap whose traffic falls to under a quarter for good, while the others' doesn't, is reported on the first day.

`tests/analysis/test_hunt.py::test_a_few_packets_do_not_hide_a_dead_tap` shows it.
