"""Facts about capture files and their disks: listings, writers, mounts and exports. It decides nothing."""
