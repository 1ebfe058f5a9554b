"""Real clusters at the edges: a deep tree, a row over many tiles, one or two nodes, another protocol."""

import asyncio
import ssl

import pytest

from hypersum.errors import Unavailable
from hypersum.node import transport
from hypersum.periods import WHOLE_DAY
from hypersum.plan.pages import read_tiles
from hypersum.protocol import api
from hypersum.protocol.messages import GetView
from tests.matrix.oracle import summed
from tests.ops.days import Day, connect
from tests.simulation.captures import SCANNER_ROW, file_of, truth
from tests.simulation.loop import DAY


def test_a_deep_tree_adds_a_row_that_spans_several_tiles(start_cluster):
    files = [file_of(stream, start_s=3600 * (stream % 2), packets=150) for stream in range(36)]
    with connect(start_cluster(4, tile_cells=40, fan_in=2)) as client:
        for file in files:
            client.upload(file.tap, "name", file.data)
        client.rebuild(DAY)  # In one round, however many the files were first added in.
        manifest = client.manifest(DAY)
        assert "level 4" in manifest.timeline
        found = {}
        for period, entry in manifest.periods.items():
            tiles = read_tiles(client.part, entry)
            found[period] = [
                summed(client.slice(ref, tile.lo, tile.hi) for ref in tile.refs) for tile in tiles
            ]
    for period, cells in truth(files, DAY).items():
        assert [cell for tile in found[period] for cell in tile] == sorted(cells.items())
    assert found.keys() == {0, 1, WHOLE_DAY}
    assert max(map(len, found[WHOLE_DAY])) <= 40
    assert sum(any(key.startswith(SCANNER_ROW) for key, _ in tile) for tile in found[WHOLE_DAY]) >= 5


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_tiny_cluster_publishes_and_says_how_few_copies_it_keeps(start_cluster, nodes):
    day = Day(DAY, files=4)
    with connect(start_cluster(nodes)) as client:
        for _ in range(2):
            day.send(client, 2)
            client.publish(DAY)
            day.check(client)
        assert client.call(api.GetStatus()).copies == nodes
        assert {len(r.segment.stored.stripes[0].holders) for r in client.receipts(DAY)} == {nodes}


def test_a_node_of_a_newer_protocol_is_told_what_to_do(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    monkeypatch.setattr(transport, "PROTOCOL", transport.PROTOCOL + 1)

    async def call():
        context = ssl.create_default_context(cafile=cluster.directory / cluster.config.ca_certificate)
        peers = transport.Peers("", cluster.config.secret, context, {})
        async with peers._session:
            await peers.call(cluster.nodes[0].address, GetView())

    with pytest.raises(Unavailable, match=r"speaks protocol \d+, not \d+: upgrade the older one"):
        asyncio.run(call())
