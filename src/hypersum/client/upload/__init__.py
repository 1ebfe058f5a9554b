"""Gets one file's bytes stored and counted by a cluster."""
