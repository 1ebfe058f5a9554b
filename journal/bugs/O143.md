# O143: with a SQLite catalog, `cluster drain` lets the last control node go

- **Found by** an independent tester of the operator's tools. It is a variant of [O28](O28.md).
- **Promise:** The drain "of a control node is refused if the others that serve are no majority" (docs/operations.md), and "`cluster drain` refuses a control node that the catalog needs" (CHANGELOG.md).
- **How it showed:** In a cluster that `cluster up` made with its default catalog, each of the three control nodes "can be switched off" in turn, and `health` says ok in between. Once the last is off, the cluster answers nothing. No data is lost.
- **Cause:** `_require_spare_vote` in `control/draining.py` looks only at nodes that report etcd members.
- **Fix:** It looks at every control node that is up. With SQLite, one other must be in service.
- **Cost:** None.
- **Test:** `test_the_last_control_node_of_a_sqlite_catalog_is_not_drained`, in `tests/simulation/test_membership.py`. The tester's script passes.
