"""Opens whatever `--store` names, so that no reader needs to know which kind it is."""

from pathlib import Path

from hypersum.errors import NotFound
from hypersum.store.source import Source


def open_source(path: str | Path) -> Source:
    """Open a folder made by `build`, or the cluster that a client file describes."""
    path = Path(path)
    if path.is_dir():
        from hypersum.analysis.folder_workers import ParallelFolder

        return ParallelFolder(path)
    if not path.exists():
        raise NotFound(f"{path}: no such store: name a folder made by `build`, or a cluster's client.toml")
    from hypersum.client.cluster import Cluster

    return Cluster(path)
