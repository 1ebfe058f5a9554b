"""Nodes: transport, ingest, rounds, the coordinator and repair."""
