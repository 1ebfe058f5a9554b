# J431: Unrelated files with a coarse clock are refused for their short packets

- **Found by** two tests of sign-offs, which began to fail. No release had it.
- **How it showed:** Two files of one tap covered the same minute with other packets, ten to a timestamp. The second was refused for sharing packets.
- **Cause:** `are_shared` matched packets with under eight bytes after the IP header by that header alone, but measured chance by whole frames.
- **Fix:** Such a packet must have the same bytes too, unless one of the files has only headers. So must any two of one captured length, since no snap length explains their difference.
- **Cost:** A partial copy whose payloads were overwritten is refused only from three quarters on.
- **Tests:** `test_one_file_makes_up_for_only_one_of_two_that_began_together` in `tests/client/test_sign_off.py`, and `test_two_threads_count_though_some_packets_differ_only_in_their_payloads` in `tests/client/test_shared_packets.py`.
