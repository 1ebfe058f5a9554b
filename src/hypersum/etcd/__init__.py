"""The control nodes' etcd members, and the gate that every start goes through."""
