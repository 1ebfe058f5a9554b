# T130: `build` into a container's path used the catalog of the host's folder of that name

- **Found by** a developer, looking for the mistake of [R95](R95.md) elsewhere.
- **How it showed:** The host had a `build` folder `/x/store`. `build --out /proc/PID/root/x/store` wrote its blobs in the container, opened the host's catalog and reported no error.
- **Cause:** SQLite follows links by itself, as `resolve()` does.
- **Fix:** `for_sqlite` in `paths.py` refuses a path for which SQLite would open another folder's file. Catalogs, the watcher's notes and `hunt --follow`'s state are opened through it.
- **Cost:** A store that only a container can see must be used from inside it. That never worked from outside.
- **Test:** `test_a_build_into_a_container_leaves_the_hosts_catalog_alone`, in `tests/client/test_containers.py`.
