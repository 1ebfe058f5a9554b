"""Times a day on a cluster, and checks every answer. bench/README.md has the commands."""
