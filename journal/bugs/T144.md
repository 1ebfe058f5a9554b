# T144: an output in a container replaces the host's file, if /proc is mounted under another name

- **Found by** an independent tester of the taps. It is a variant of [R95](R95.md).
- **How it showed:** With /proc at `/host/proc`, as in a monitoring container, `packets --out /host/proc/PID/root/cases/incident.pcap` exited 0 and made no such file. It had written over its own machine's capture `/cases/incident.pcap`.
- **Cause:** `_leads_into_container` in `paths.py` knows such links only by the prefix `/proc/`. The guards of [T120](T120.md) and [T130](T130.md) rest on it too.
- **Fix:** A process's folder is known by its number and its `mountinfo`, wherever /proc is mounted.
- **Cost:** None.
- **Test:** `test_other_ways_into_a_container_leave_the_hosts_file_alone`, in `tests/client/test_containers.py`.
