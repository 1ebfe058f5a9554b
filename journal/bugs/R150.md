# R150: From a container's folder, `build` and the readers take the host's files

- **Found by** the developer who looked for more of [R145](R145.md)'s kind.
- **How it showed:** After `cd /proc/PID/root/cases`, `build a.pcap` counted the host's `/cases/a.pcap`, and a store named `store` was the host's `/cases/store`. A path through `/dev/fd/N`, where N is a container's folder, led to the host's too.
- **Cause:** `build.py` and `analysis/folder_workers.py` called `Path.absolute()`, which trusts the working folder's name. `real_path` in `paths.py` knew the links that lead into a container by their names and their process.
- **Fix:** `real_path` follows a link by its text only if the kernel says that both lead to the same mount, whatever the link's name. `paths.absolute` asks the same of the working folder. A store there is refused, as under its whole path.
- **Cost:** Following a link takes two more opens and two reads from /proc.
- **Test:** `test_a_build_from_a_containers_folder_counts_the_capture_there`, `test_a_store_in_a_containers_folder_is_not_taken_for_the_hosts` and `test_a_descriptor_of_a_containers_folder_leads_there` in `tests/client/test_containers.py`.
