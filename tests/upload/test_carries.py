"""A stored carry is a decoder's state, so only one that a node of this release has made is ever used."""

import gzip
import json
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.capture import carry, handover_gzip
from hypersum.capture.census import COUNTING_RULE
from hypersum.capture.handover import DecoderCarry, OpenMember
from hypersum.client.upload.driver import Upload
from hypersum.errors import HypersumError
from hypersum.plan.stored import pack
from hypersum.protocol import api, cutting
from hypersum.protocol.listing import Listed
from hypersum.protocol.uploads import CountPiece
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES
from tests.capture.counting import count_pieces
from tests.client.commands import cells_of
from tests.support.capture.decoding import zstd
from tests.support.upload.captures import capture, files, published

pytestmark = pytest.mark.usefixtures("small_pieces")


def events(cluster, message):
    lines = (line for node in cluster.nodes for line in Path(node.log).read_text().splitlines())
    return [json.loads(line) for line in lines if f'"message":"{message}"' in line]


def test_a_piece_that_is_counted_from_memory_is_still_read_back(nine, client, day, monkeypatch, stalled_s):
    monkeypatch.setattr(cutting, "PIECE_BYTES", 2**24)
    (plain, cells), perform, spoiled = capture(day, 520_000), Upload._perform, []

    def spoiling(upload, attempt):
        if isinstance(call := getattr(attempt.job, "call", None), CountPiece) and call.index == 1 > len(
            spoiled
        ):
            spoiled.extend(files(nine, f"captures/{upload._spreading.progress.upload}.stripe-0-1-*"))
            with spoiled[0].open("r+b") as file:
                file.write(b"spoiled")
        return perform(upload, attempt)

    monkeypatch.setattr(Upload, "_perform", spoiling)
    client.upload("tap", "name", plain)
    (receipt,) = client.receipts(day)
    stored = files(nine, receipt.stored.stripes[0].shard(1))
    assert spoiled and stored and not any(path.read_bytes().startswith(b"spoiled") for path in stored)
    assert published(nine, client, day) == cells
    counts = [event for event in events(nine, "counted") if receipt.segment.upload in event["blob"]]
    assert any(event["was_in_memory"] for event in counts) or stalled_s()


def test_a_carry_of_another_inflater_is_not_resumed(day, monkeypatch):
    made = count_pieces(gzip.compress(capture(day)[0]), [2**18])[1].carry
    assert carry.can_resume(made)
    monkeypatch.setattr(handover_gzip, "_TAG", b"ISA-L 9.0.0 x86_64\n")
    assert not carry.can_resume(made)


def test_a_day_is_rebuilt_though_its_carries_are_of_an_earlier_counting_rule(nine, client, day, stalled_s):
    plain, cells = capture(day, 20_000)
    client.upload("tap", "name", plain)
    client.publish(day, 120)
    upload = client.receipts(day)[0].segment.upload
    paths = files(nine, f"captures/{upload}.carry-*")
    assert paths
    for path in paths:
        data = bytearray(path.read_bytes()[:-TRAILER_BYTES])
        assert data[1] == COUNTING_RULE
        data[1] -= 1
        Blobs(path.parents[2]).put(f"captures/{path.name}", bytes(data))
    assert client.rebuild(day, 30).version == 2
    assert cells_of(nine.client_file, day) == cells
    remade = [event["blob"] for event in events(nine, "remade a carry") if upload in event["blob"]]
    # Each piece but the last was walked once for it.
    assert remade and (len(remade) == len(set(remade)) == len(paths) or stalled_s())


def test_a_day_is_rebuilt_though_only_the_library_can_read_its_pieces(nine, client, day):
    plain, cells = capture(day, 100_000)
    client.upload("tap", "name", zstd(plain, -5))
    client.publish(day, 120)
    paths = files(nine, f"captures/{client.receipts(day)[0].segment.upload}.carry-*")
    assert paths
    for path in paths:
        start = carry.open_carry(path.read_bytes()[:-TRAILER_BYTES])
        decoder = DecoderCarry.decode(start.decoder)
        _, *others = msgspec.msgpack.decode(decoder.member.state)
        # With so small a window, our own decoder declines every block.
        decoder.member = OpenMember("zstd", msgspec.msgpack.encode([2**16, *others]))
        Blobs(path.parents[2]).put(
            f"captures/{path.name}", replace(start, decoder=decoder.encode()).to_bytes()
        )
    assert client.rebuild(day, 30).version == 2
    assert cells_of(nine.client_file, day) == cells


@pytest.mark.parametrize("blob", ["scratch/0-{}.partial-0", "captures/0-{}.piece-0"])
def test_a_reader_cannot_pass_other_bytes_off_as_a_carry(nine, client, day, blob):
    client.upload("tap", "name", capture(day, 20_000)[0])
    [receipt] = client.receipts(day)
    client.call(api.Recount(Listed.of(receipt)))
    first, second, *others = receipt.segment.pieces
    blobs = Blobs(Path(next(node.dir for node in nine.nodes if node.id == second.carry.holders[0])))
    blobs.put(blob := blob.format("0" * 16), blobs.read(second.carry))
    forged = replace(second, carry=replace(second.carry, blob=blob))
    receipt = replace(receipt, segment=replace(receipt.segment, packed=pack([first, forged, *others])))
    with pytest.raises(HypersumError, match="a carry that belongs to no capture"):
        client.call(api.Recount(Listed.of(receipt)))
