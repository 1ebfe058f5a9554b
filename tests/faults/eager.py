"""The `hypersum` command, with nodes that treat small days as large ones.

Three open uploads are a backlog, and a few waiting files are added in steps.
"""

import os
from unittest.mock import patch

from hypersum.cli.main import main

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # As `main` would, but these patches import numpy first.
    with (
        patch("hypersum.control.state.leases.BACKLOG_LEASES", 3),
        patch("hypersum.control.rounds.priority.STEP_RECEIPTS", 8),
    ):
        main()
