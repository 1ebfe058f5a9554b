# F8: two tests hadn't followed the catalog's reading in parts

- **Found by** a full run of CI. Both failed every time, and the product was right.
- `test_every_call_refuses_an_unknown_field_at_any_depth` in `tests/cluster/test_bad_requests.py` had no values for the fields of the two new calls of a backup. It has them now.
- `test_a_stale_read_does_not_make_a_member_seem_damaged` in `tests/ops/test_etcd_membership.py` had a stand-in catalog without pages. It now has one page, and checks that the audit reads to the end.
