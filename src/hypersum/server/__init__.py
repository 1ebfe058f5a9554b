"""The node as a process: its parts put together, and its HTTP endpoints."""
