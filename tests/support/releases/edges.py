"""A released store at the edges of its limits."""

import pytest

EDGES = "0.4.0-edges"


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


async def send(cluster, name, data, tap="a", **options):
    chunks, host = [b"", data], cluster.host(cluster.members[0])

    async def read():
        return chunks.pop() if chunks else b""

    return await cluster.on(host, host.node.ingest.upload(tap, name, read, len(data), **options))
