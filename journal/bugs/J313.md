# J313: a power cut just after a new control node serves made a majority wait

- **Found by** a review of the project's own records. Two tests had been moved past this moment.
- **How it showed:** A control node joined with a new folder, and the power failed within about 0.1 s of its catching up. A bare majority that included it then waited for another control node. Nothing was lost.
- **Cause:** The supervisor's record follows etcd's own files. It still said that the folder had never served, so `_is_old` in `etcd/gate.py` took it for an old one.
- **Fix:** A member that passes for old finds out what its log holds (`etcd/inspection.py`), and is judged by that. An old folder that had just caught up met the same fault. etcd answers nothing without a majority, and votes as soon as it runs. So a copy of the folder runs as a cluster of one, on the member's peer port, and trusts no other member's certificate.
- **What failed:** To call every folder sound that was made behind a leader was worked through on paper. One with a log and no list of members could elect nobody, and would shut out the absent member. It would also let an empty disk vote. And etcd won't take the member's own key file as its trusted authority, so the copy gets a throwaway one.
- **Cost:** One copy of etcd's folder for a few seconds, in that case alone. A disk without room for it waits as before, and logs why.
- **Test:** `test_a_majority_restarts_though_its_new_member_had_yet_to_record_that_it_served`, in `tests/ops/test_etcd_membership.py`. The test after it shows that an image of that moment still makes no majority. The two older tests no longer wait for the record.
