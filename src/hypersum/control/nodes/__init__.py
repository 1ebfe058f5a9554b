"""How control nodes hear from the other nodes: heartbeats, disk listings and reachability."""
