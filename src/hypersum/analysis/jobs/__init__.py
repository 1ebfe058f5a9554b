"""The node's half of a question: the jobs that run beside the tiles. None of them needs a `View`.

`job.py` says what a job is, and `requests.py` lists all that a node accepts. Most questions are one sweep
(`sweep.py`). It plans scans (`scan_plans.py`) and shares them out (`sharing.py`, `teams.py`). Each scan
(`scan.py`, `scanning.py`) applies a reduction (`reductions.py`) to a few tiles.
"""
