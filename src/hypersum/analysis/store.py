"""Opens whatever `--store` names, so that no reader needs to know which kind it is."""

from pathlib import Path

from hypersum.errors import NotFound
from hypersum.store.source import Source


def open_source(path: str | Path) -> Source:
    """Open a folder made by `build`, an archive, or the cluster that a client file describes."""
    path = Path(path)
    if path.is_dir() or not path.exists():
        from hypersum.analysis.folder_workers import ParallelFolder
        from hypersum.store.folder import CATALOG_FILE

        if not (path / CATALOG_FILE).exists():
            from hypersum.analysis.archived import ParallelArchive
            from hypersum.archive.reading import is_archive

            if is_archive(path):
                return ParallelArchive(path)
        if not path.exists():
            raise NotFound(
                f"{path}: no such store: name a client.toml, a folder made by `build`, or an archive"
            )
        return ParallelFolder(path)
    from hypersum.client.cluster import Cluster

    return Cluster(path)
