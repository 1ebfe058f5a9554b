"""Counts captures and runs rounds on any site: a folder, a cluster or a simulation."""
