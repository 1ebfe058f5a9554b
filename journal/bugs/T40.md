# T40: One file of a quiet tap counted as several

- Found by: an independent tester of the clients and connectors.
- How it showed: `manifest` and `taps` gave 3 files for one.
- Cause: Each receipt without a parent counted, and a file of under 100 packets is sent whole each time.
- Fix: A receipt that continues another isn't a file. `verify` accepts the higher counts of earlier releases.
- Cost: Captures that share their beginning count as one file. Days of earlier releases keep their counts.
- Test: `test_a_file_that_is_sent_again_as_it_grows_counts_as_one`, in `tests/client/test_sign_off.py`.
