# T401: `send` discards a pipe when it can't print another file's line

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `send eth0.fifo eth1.fifo --tap east | tee log` is stopped by Ctrl-C, which ends `tee` too. The first pipe is acknowledged, and its line can't be printed. `send` then exits 1 without a word. The 5,000 packets that it had read from the second pipe are neither counted nor kept. `send a.pcap - > FILE` loses standard input in the same way if FILE's disk is full.
- **Promise:** docs/taps.md says that after the first signal `send` has all that it has read acknowledged, and that a `send` which gives up leaves what was read in a named file.
- **Cause:** `_Batch.send` in `client/send/sending.py` lets an error of `on_file` or `on_note` end the command. The other uploads run on the daemon threads of `workers.each`, so they die with the process, and `Pipes.body`'s `on_failure` never runs. By reading, the same follows any error that `Sender._upload` raises for another file, such as `Unfit`.
- **Fix:** `send` goes on when a report can't be written, and fails with that error at its end. If anything else ends it, the pipe's spool stays, since it has a name ([T301](T301.md)).
- **Cost:** `send | head` now sends everything.
- **Test:** `test_send_goes_on_when_its_output_fails_and_then_fails_itself` in `tests/client/test_other_files.py`.
