# Q1201: Quick questions waited 14 s beside ordinary uploads

- **Found by** a developer, in a run of steady traffic on nine nodes with no fault. It had a large upload every 1.5 s, a small close every 5 s, and two questions of a tenth of a second each second, from new clients.
- **How it showed:** The median question took 4.6 s, and the worst 14. `86c66224` had it less often: there 43 of 118 questions took over a second, and the worst 14 s.
- **Cause:** Any two readers on a node were a crowd, whose wide jobs wait from a close's first signs. Such uploads give those signs all the time. Questions that waited for a close's round met each other, and then stayed and were the crowd for all that followed.
- **Fix:** Only a job that has worked for a second gives way for a crowd. Waiting for a close, a turn or an equal job is no work, and one long wait doesn't make a client steady. A scan that stands still goes on if a quick one needs its core's turn.
- **A first fix fell short.** It counted the wait for an equal job as work, and one run of three still had a worst of 14.6 s.
- **After it,** the median was 0.06 to 0.12 s and the worst 2.4 to 3.2, in eight runs. What is left is the wait for rounds.
- **Cost:** A new client's heavy question now works for a second into a close's uploads.
- **Tests:** `test_beside_another_reader_a_quick_job_waits_only_for_the_round`, `test_scans_that_stand_still_hand_their_core_to_a_quick_one_and_then_stand_still_again` and `test_a_reader_is_steady_by_its_asking_and_not_by_one_long_wait`, in `tests/analysis/test_crowds.py`.
