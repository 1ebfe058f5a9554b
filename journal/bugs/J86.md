# J86: the fault checks' probe of the disks outlasted the limits that it checked

- **Found by** running the short fault test on two cores, and the long run on a busy machine.
- **How it showed:** Recoveries failed with "it was seen to be clear only 18.5 s after its 180 s". One probe took up to 172 s, of which under a second was CPU time.
- **Cause:** The probe ran among the load's 50 threads, and waited for the interpreter's lock after each system call. It also asked for one day after another.
- **Fix:** The probe runs in a process of its own, and asks for eight days at once. What it demands, the limits, the load and the seed are unchanged.
- **Cost:** One more process in a fault run.
- **Test:** `test_faults_break_no_promise_and_planted_errors_are_caught` on two cores. Its longest recovery was 61 s, against 122 s for 0.5.0 with the old probe at the same time. Before the fix, one took over 180 s and failed it.
