"""Setting a cluster up, on this machine or on several."""
