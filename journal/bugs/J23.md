# J23: an etcd that can't return a large receipt was accepted

- **Found by** a review of the project's own records.
- **How it showed:** It wasn't run. etcd 3.4.16 sends no reply of over 4 MiB, and a receipt may have 8 MiB.
- **Cause:** The oldest version was set too low.
- **Fix:** That of [D7](D7.md). The code that shrank pages for 3.4.16 is gone.
- **Cost:** As for D7.
- **Test:** `test_a_node_refuses_an_unsuitable_program_at_once`, in `tests/ops/test_etcd_program.py`.
