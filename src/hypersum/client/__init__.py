"""The tap's and the analyst's side of a cluster's HTTP API."""
