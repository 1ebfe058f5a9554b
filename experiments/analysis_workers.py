"""A folder's long scans on one thread, on threads, and in worker processes.

    python experiments/analysis_workers.py FOLDER DAY

See journal/reading.md. `python -m bench.queries DIR --nodes 0` makes a suitable DIR/store.
"""

import sys
import threading
import time
from contextlib import nullcontext
from pathlib import Path
from typing import Any

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.query.stats import stats
from hypersum.analysis.reader.folder_workers import ParallelFolder
from hypersum.analysis.reader.sites import perform_here
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.matrix.cells import reuse_memory
from hypersum.store.folder import Folder

_turn = threading.Lock()


class InTurn(Folder):
    def perform(self, job: Job[Any]) -> Any:
        with _turn if isinstance(job, Scans) else nullcontext():
            return perform_here(self, job)


def main(folder: Path, day: str) -> None:
    reuse_memory()
    answers = set()
    for _ in range(3):
        ways = {"one thread": InTurn(folder), "threads": Folder(folder)}
        for name, source in (ways | {"processes": ParallelFolder(folder)}).items():
            began = time.perf_counter()
            answers.add(stats(View.open(source, Selection.parse(day, hour="9-14"))))
            print(f"{name:11}{time.perf_counter() - began:6.1f} s", flush=True)
    if len(answers) != 1:
        raise SystemExit("the answers differ")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
