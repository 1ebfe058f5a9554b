# K1090: five small faults of release 0.10.0

They were **found by** a review of the project's records, and were fixed with other work.

| How it showed | Now | Test |
| --- | --- | --- |
| With all control disks unmounted, `health` advised a restore | `health` first says to mount them, and a restore refuses and names them | `tests/ops/test_unmounted_disks.py` |
| One answer spoke of "2 of its 2 writers" and of "its one writer" | Gaps speak of observed writers, and overlaps of declared ones | `tests/analysis/test_caveats.py` |
| `hypersum.read` took a CSV's group `NA` for an empty cell | It is read as text, and refused as a name that is no address | `test_a_groups_name_is_refused_as_what_it_is` in `tests/exports/test_foreign.py` |
| `cluster restore` and `delete` called receipts without packets captures | They count receipts, and say so | None of its own |
| `tap units` took another tap's client file | It refuses that. An earlier release's file names no tap, so it can't be checked | `test_another_taps_client_file_is_refused` in `tests/ops/test_tap_setup.py` |
