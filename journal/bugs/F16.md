# F16: a test raced a node's timer with a second to spare

Status: fixed, in the test.

- **Found by** a full run of CI at a load of 101. `test_nodes_read_an_expired_day_through_faults_and_a_silent_bucket_stops_no_other` got "no node answered in 5 s" where it expected "can't read the archive".
- **Cause:** The node waits 4 s for a silent bucket, and the test's client had 5 s of patience. That left one second for a handshake and three calls to the coordinator. A reader with the usual 30 s gets the node's message.
- **Fix:** The test's client has the usual patience, and takes the first refusal as final. It expects the same message.
