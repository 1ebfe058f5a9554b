"""What the coordinator does, and how one is chosen."""
