"""Opens whatever `--store` names, so that no reader needs to know which kind it is."""

from pathlib import Path

from hypersum.errors import NotFound
from hypersum.paths import exists, is_dir
from hypersum.store.source import Source


def open_source(path: str | Path) -> Source:
    """Open a folder made by `build`, an archive, or the cluster that a client file describes."""
    path = Path(path)
    if is_dir(path) or not exists(path):
        from hypersum.analysis.reader.folder_workers import ParallelFolder
        from hypersum.store.folder import CATALOG_FILE

        if not exists(path / CATALOG_FILE):
            from hypersum.analysis.reader.archived import ParallelArchive
            from hypersum.archive.reading import is_archive

            if is_archive(path):
                return ParallelArchive(path)
        if not exists(path):
            raise NotFound(
                f"{path}: no such store: name a client.toml, a folder made by `build`, or an archive"
            )
        return ParallelFolder(path)
    from hypersum.client.cluster import Cluster

    return Cluster(path)
