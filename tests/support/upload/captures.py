"""Captures to send in pieces, and what a cluster has of them."""

from pathlib import Path

import numpy as np

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import cells_of

PACKETS = 150_000


def capture(day, packets=PACKETS):
    """Return a pcap over three hours, and its cells."""
    rng = np.random.default_rng(start_s(day))
    seconds = start_s(day) + np.sort(rng.integers(3 * 3600, size=packets))
    sources = rng.integers(2**32, size=2000)[rng.integers(2000, size=packets)]
    return forms.bulk(seconds, sources), forms.bulk_cells(seconds, sources)


def saved(tmp_path, data):
    (path := tmp_path / "file").write_bytes(data)
    return path


def published(cluster, client, day):
    client.publish(day, 120)
    return cells_of(cluster.client_file, day)


def files(cluster, blob):
    return [path for node in cluster.nodes for path in Path(node.dir, "blobs").glob(blob)]
