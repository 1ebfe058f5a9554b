# J61: nothing checked the keeping of captures, the metrics' values or the alert rules

- **Found by** a review of the project's own records.
- **Fix:** The fault checks' keeper fails a run if a capture expires, or its last copy goes, less than `keep_captures_s` after its publication. A test compares real nodes' metrics with their disks and uploads, and has Prometheus evaluate the alert rules on them.
- **Left:** The table of timeouts, since a test may assert nothing about time. The unit under systemd itself. Thousands of senders that wait out an outage: `bench/overload.py` has 1,600, but no outage. `tests/faults/promises.md` lists the metrics that are seen only at 0.
- **Test:** `tests/faults/test_faults.py`, `--plant captures-expire-early`, and `tests/faults/test_monitoring.py`, whose test of the alerts is skipped without `promtool`.
