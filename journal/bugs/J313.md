# J313: a power cut just after a new control node serves makes a majority wait

Status: open. Rank 2, hang.

- **Found by** a review of the project's own records. Two tests had been moved past this moment.
- **How it shows:** A control node joins with a new folder, and the power fails within about 0.1 s of its catching up. A bare majority that includes it then waits for another control node. Nothing is lost.
- **Cause:** The supervisor's record follows etcd's own files. It still says that the folder has never served, so `_is_old` in `etcd/gate.py` takes it for an old one.
- **Fix:** None yet. One was worked through on paper. A folder that was made behind a leader owes nothing from before, since the others first commit without it. Its record could say so from the start, and it would count as sound. But a folder that has a log and no list of members yet can't vote. A partial start with it would never elect a leader, and would shut out the absent member when that returns, which turns a wait into a restore. So this needs a way to give up a partial start that has never served.
- **Test:** `test_a_majority_restarts_though_its_new_member_had_yet_to_record_that_it_served`, in `tests/ops/test_etcd_membership.py`, meets the moment in every run, and is expected to fail. The two older tests met it only by chance, and keep their wait until it passes.
