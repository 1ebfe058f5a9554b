"""A tile's layers are read in one call, and a layer that is lost is still named."""

import asyncio
from types import SimpleNamespace

from hypersum.errors import NotFound
from hypersum.node.slices import Slices
from hypersum.plan.stored import Ref


def read_all(refs):
    """Return what each read gave, and how many blobs each call asked for."""
    calls = []

    def read_local(call):
        if call.ref.blob == "lost":
            raise NotFound(call.ref.blob)
        return call.ref.blob.encode() + b"".join(call.keys)

    async def call(_, call):
        calls.append(len(call.reads))
        return list(map(read_local, call.reads))

    async def read_alone(ref, *keys):
        calls.append(1)
        return read_local(SimpleNamespace(ref=ref, keys=keys))

    async def scenario():
        return await asyncio.gather(*(slices.read(ref, b"<", b">") for ref in refs), return_exceptions=True)

    storage = SimpleNamespace(
        read_local=read_local, slice=read_alone, sources=lambda _: [storage], endpoint=""
    )
    storage.follower = SimpleNamespace(peers=SimpleNamespace(call=call))
    slices = Slices(storage)
    return asyncio.run(scenario()), sorted(calls)


def test_reads_from_one_holder_share_a_call():
    refs = [Ref(blob, (holder,), 0, 1) for blob, holder in zip("abcd", "xxyx", strict=True)]
    assert read_all(refs) == ([b"a<>", b"b<>", b"c<>", b"d<>"], [1, 3])


def test_only_the_read_of_a_lost_blob_fails():
    (first, lost, last), _ = read_all([Ref(blob, ("x",), 0, 1) for blob in ("a", "lost", "c")])
    assert (first, type(lost), last) == (b"a<>", NotFound, b"c<>")
