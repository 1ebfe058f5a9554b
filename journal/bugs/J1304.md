# J1304: a bad link between two of three machines costs each close 40 s or more

Status: open. Its test is expected to fail.

- **Found by** an independent tester, who tried [E1301](E1301.md)'s fix.
- **How it shows:** With three machines of twelve nodes and one cut link, closes took 38 to over 60 s, against about 1 s. With five machines one link costs 1 to 5 s. But when one of those five was cut from three others, the round stood still until the links came back, after up to 100 s. Nothing is lost, and switching that machine off should end it.
- **Cause,** from the code: only reads have a way round. A tile's three copies want three machines, so each writer tries the nodes behind the bad link in turn, each until its silence ends. And a lead that has been called down keeps its band for as long as the coordinator hears it.
- **What is left to try:** A writer could pass over a machine to which its calls fail, as it does one that is down. The coordinator could give up on a lead that is down. Neither was built.
- **Test:** `test_a_blob_is_saved_without_a_wait_once_its_writer_has_met_the_bad_link` in `tests/simulation/test_detours.py`. The stalled lead has none.
