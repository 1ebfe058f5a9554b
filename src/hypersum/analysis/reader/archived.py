"""An archive whose long queries run on every core, as a folder's do."""

from pathlib import Path

from hypersum.analysis.reader.folder_workers import Parallel
from hypersum.archive.reading import Archive
from hypersum.errors import NotFound


class ParallelArchive(Archive, Parallel):
    def __init__(self, address: Path) -> None:
        super().__init__(address)
        if not self.entries():
            raise NotFound(f"{address} has no archived day: check the address")
        Parallel.__init__(self, Path(self.address))
