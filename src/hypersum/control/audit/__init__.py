"""Compares the blobs that the catalog names with those on the nodes' disks."""
