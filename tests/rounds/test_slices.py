"""A tile's layers are read in one call, and a layer that is lost is still named."""

import asyncio
from types import SimpleNamespace

from hypersum.errors import NotFound, Unavailable
from hypersum.node.slices import Slices
from hypersum.plan.stored import Ref
from hypersum.plan.task import Input, Order
from hypersum.protocol.placement import Layout
from hypersum.work.adding import perform_together


def read_all(refs, way=None):
    """Return what each read gave, and how many blobs each call asked for."""
    calls = []

    def read_local(call):
        if call.ref.blob == "lost":
            raise NotFound(call.ref.blob)
        if call.ref.holders == ("silent",):
            raise Unavailable("it doesn't answer")
        return call.ref.blob.encode() + b"".join(call.keys)

    async def call(_, call):
        calls.append(len(call.reads))
        return list(map(read_local, call.reads))

    async def read_alone(ref, *keys):
        calls.append(1)
        return read_local(SimpleNamespace(ref=ref, keys=keys))

    async def scenario():
        if way:
            return await way(SimpleNamespace(slice=slices.read))
        return await asyncio.gather(*(slices.read(ref, b"<", b">") for ref in refs), return_exceptions=True)

    storage = SimpleNamespace(
        read_local=read_local,
        slice=read_alone,
        sources=lambda _: [storage],
        endpoint="",
        patience_s=lambda _: None,
    )
    storage.follower = SimpleNamespace(peers=SimpleNamespace(call=call), layout=Layout((), ()))
    slices = Slices(storage)
    return asyncio.run(scenario()), sorted(calls)


def test_reads_from_one_holder_share_a_call():
    refs = [Ref(blob, (holder,), 0, 1) for blob, holder in zip("abcd", "xxyx", strict=True)]
    assert read_all(refs) == ([b"a<>", b"b<>", b"c<>", b"d<>"], [1, 3])


def test_only_the_read_of_a_lost_blob_fails():
    (first, lost, last), _ = read_all([Ref(blob, ("x",), 0, 1) for blob in ("a", "lost", "c")])
    assert (first, type(lost), last) == (b"a<>", NotFound, b"c<>")


def test_a_silent_holder_is_not_asked_again_for_each_read():
    found, calls = read_all([Ref(blob, ("silent",), 0, 1) for blob in "abc"])
    assert list(map(type, found)) == [Unavailable] * 3 and calls == [3]


def test_partials_that_come_together_share_their_calls():
    inputs = [Input(b"", b"\xff", Ref(blob, ("silent",), 0, 1), (1, 2)) for blob in "abc"]
    orders = [Order("day", "1", b"", b"\xff", (one,), 9, 9, final=False) for one in inputs]
    results, calls = read_all((), lambda site: perform_together(site, orders))
    assert [result.lost for result in results] == [one.ref for one in inputs] and calls == [3]
