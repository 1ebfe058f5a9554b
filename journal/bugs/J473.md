# J473: a restart's five packets counted twice among files with stray times

- **Found by** `python -m bench.restarts`, on 240 nodes.
- **How it showed:** Four of 4,348,668 cells were too high. Files 0000, 0002 and 0001 of its `tap29` show it in one process, in that order. The last two share five packets, and count rightly without the first.
- **Cause:** One wrong time in the day before stretched 0001 over all of 0000. `plan/writers.py` then took 0000 and 0002 for one writer's files, and 0001 for another's beside them. No release had that rule.
- **Fix:** Two files don't show a writer beside one whose marks lie in the pause between them. Bounding a file's time in other days by its marks was tried first. It mended these files, but not one with a wrong time in its own hour.
- **Cost:** None is known.
- **Test:** `test_a_wrong_time_puts_no_file_beside_its_neighbours` in `tests/client/test_telling_writers_apart.py`.
