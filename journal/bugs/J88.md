# J88: `make test` failed on two cores

- **Found by** running it without root on two cores of a busy machine, where it took 77 minutes. Two of 4,593 tests failed.
- **How it showed:** The short fault run still lacked copies after its 180 s, and the test of R20 got no answer.
- **Cause:** The fault run alone keeps two cores busy for four minutes, and it shared them with another test. R20's test spoiled two disks of three. If their nodes' probes noticed before the readers had finished, the journal could no longer be copied, and the cluster rightly waited.
- **Fix:** The fault run is among the slow tests, unchanged, so `.ci/run` still runs it. R20's test spoils two disks of five, and still fails without R20's fix.
- **Cost:** `make test` alone has no run of the fault checks on real processes.
- **Test:** Those two.
