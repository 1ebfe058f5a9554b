# J463: Acknowledged strays stay uncounted once their day is back

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** Strays were acknowledged for an expired day. When it was back, they had to be compared with a file that was gone, so they stayed uncounted. The day was marked, and `health` named their file, which was kept.
- **Cause:** Any strays could wait, though a day comes back without its captures.
- **Fix:** Only those within two seconds wait, or those that come with `--separate`. Other files are refused at once, as they were before, and so stay on their taps.
- **Cost:** That refusal.
- **Left:** Brief strays still stay uncounted, with that mark, if they fall in an expired file that itself lasted only a few seconds. A packet of that file looks the same, and the site has no receipts by which to foresee it. The expected failure is `test_one_counts_though_it_falls_in_the_one_second_of_an_expired_file`.
- **Test:** `test_those_that_could_never_be_compared_are_acknowledged_only_on_the_senders_word` in `tests/site/test_waiting_strays.py`.
