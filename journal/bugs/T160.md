# T160: a watcher sends nothing while an older day of its tap is being sent by hand

- **Found by** an independent tester of the taps.
- **How it showed:** An old capture was being sent as `east` on a slow link when east's watcher came to sign yesterday off. From then on the watcher sent no append and no closed file, and said nothing, for as long as that upload lasted. With `hypersum send` of 1,200 old files, an append waited 37 s, and 2 s if they went as another tap. The manual says that packets are sent within seconds.
- **Cause:** `Leases.is_under_way` in `control/leases.py` answers a sign-off with 429 while the tap sends that day or any earlier one. `Watcher._sign_off` in `client/watch.py` waits on that for the whole `--timeout`, ten minutes by default. By reading, it then raises before `_send`, and waits again at the next step.
- **Fix:** The watcher asks once. If the answer is "not yet", it goes on sending, asks again a quarter of a second later, and after five seconds says what the sign-off waits for.
- **Cost:** Up to eight small calls a second from that watcher while the other upload lasts.
- **Test:** `test_a_sign_off_that_must_wait_holds_up_no_file`, in `tests/client/test_lost_files.py`.
