# T145: an output with a relative name replaces the host's file, if the working folder is in a container

- **Found by** an independent tester of the taps. It is a variant of [R95](R95.md).
- **How it showed:** After `cd /proc/PID/root/cases`, `packets --out incident.pcap` exited 0 and made no such file. It had written over the host's capture `/cases/incident.pcap`. The process had its own mounts on the host's root, as a service with `PrivateTmp` has.
- **Cause:** `real_path` in `paths.py` begins with `absolute()`, and `getcwd` gives that folder as `/cases`. The checks look at the path that was given.
- **Fix:** If the working folder's name leads to another mount than the folder's own, `real_path` starts from `/proc/PID/cwd`, and keeps that link.
- **Cost:** A watcher that is given a relative folder there starts with new notes each time.
- **Test:** `test_other_ways_into_a_container_leave_the_hosts_file_alone`, in `tests/client/test_containers.py`.
