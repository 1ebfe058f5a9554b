# J60: no check tore a write, hung a disk under load, or cut the power of SQLite

- **Found by** a review of the project's own records.
- **Fix:** `tearing` loses power on ext4 with `data=writeback`, so that names and sizes last while only random pages of the data do. `sqlite` keeps that catalog on a disk that loses power. `lopsided` hangs the syncs of two machines or a zone for longer than every timeout. `small` gives old disks to real clusters of three and four nodes.
- **Left:** A missing fsync of a folder, since ext4 commits every rename with any fsync. A wrong clock in etcd, which libfaketime can't reach. Reading the disks of separate machines, or of more than 44 nodes.
- **Test:** Those scenarios of `python -m tests.faults local`, which need root and are started by hand. `--plant shard-not-synced` and `catalog-not-synced` show that they can fail.
