"""What a reader and a node both use: addresses, times, services, selections, and a few tools.

Nothing here defines a job or sends one. Start with `selection.py`.
"""
