# J431: Unrelated files with a coarse clock are refused for their short packets

- **Found by** two tests of sign-offs, which began to fail. No release had it.
- **How it showed:** Two files of one tap covered the same minute with other packets, ten to a timestamp. The second was refused for sharing packets.
- **Cause:** `are_shared` matched packets with under eight bytes after the IP header by that header alone, but measured chance by whole frames.
- **Fix:** Such a packet must have the same bytes too, unless one of the files has only headers.
- **Cost:** None. Chance is still measured by whole frames, so a coarse clock can refuse files that have eight packets with the same time, header and ports but other payloads.
- **Test:** `test_one_file_makes_up_for_only_one_of_two_that_began_together` in `tests/client/test_sign_off.py`.
- **Expected failure:** `test_two_threads_count_though_some_packets_differ_only_in_their_payloads` in `tests/client/test_shared_packets.py`. It takes a clock of whole seconds and offloaded UDP checksums, since a real checksum tells the payloads apart.
