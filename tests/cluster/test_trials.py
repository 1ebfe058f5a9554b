"""A tap can ask for room only for a file that a node has read to its end."""

import base64
import json

import msgspec
import pytest

from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.protocol.uploads import PutTrial, Tried, unwrap
from tests.cluster.plain import reply_to
from tests.ops.days import connect
from tests.placement.site import capture

DATA, NO_PARENT = capture("2026-03-01", 0), msgspec.msgpack.encode((None,))


def trial(cluster, size):
    path = PutTrial("tap", "file", len(NO_PARENT), size, 1).path("/v1")
    return msgspec.msgpack.decode(
        unwrap(reply_to(cluster, "PUT", path, NO_PARENT + DATA)[1]), type=Tried
    ).sealed


def test_a_request_for_room_needs_a_nodes_word_for_the_whole_file(start_cluster):
    sealed = trial(cluster := start_cluster(1), len(DATA))
    with connect(cluster) as client:
        assert client.call(api.AskForRoom(sealed)) == ""
        assert not client.call(api.ListDays())
    with pytest.raises(HypersumError, match="bytes that were announced"):
        trial(cluster, 10**9)
    claimed = {"tap": "tap", "name": "file", "size": 10**9, "leaf_bytes": 0, "held_by": None, "census": ""}
    for fields in claimed, {"trial": base64.b64encode(sealed[:-1]).decode()}:
        assert reply_to(cluster, "POST", "/v1/ask-for-room", json.dumps(fields))[0] == 400
