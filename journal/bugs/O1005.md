# O1005: Mounting the control disks in turn set every sound catalog aside

- **Found by:** A tester, on release 0.10.0.
- **How it showed:** Three control machines booted without their disks, and founded an empty catalog. Each mounted node joined that, so the cluster stayed halted with no disk damaged. If two were mounted together, the third never served again.
- **Cause:** A member gave its folder up for any leader, and nothing stopped one whose founding the others had left.
- **Fix:** See [etcd's folders](../empty-disks.md#etcds-folders).
- **Test:** `tests/ops/test_unmounted_disks.py::test_no_catalog_is_set_aside_for_that_of_bare_folders`, and `tests/ops/test_etcd_gate.py`.
