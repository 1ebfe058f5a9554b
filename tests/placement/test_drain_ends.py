"""No sender keeps a drain from ending, and none loses anything by it."""

import asyncio

from hypersum.protocol.uploads import OpenUpload
from tests.placement.disks import until_safe
from tests.placement.site import capture, day_after, run


def test_a_drain_ends_though_a_sender_has_died(tmp_path):
    async def scenario(site):
        first, *_, last = await site.found("aaaa")
        await site.on(first, first.host.node.ingest.open(OpenUpload("tap", (1,), resumable=True), b""))
        await site.drain(last, 150)

    run(scenario, tmp_path, audit_every_s=60)


def test_a_drain_ends_though_a_pipe_never_does(tmp_path):
    async def scenario(site):
        first, *_, last = await site.found("aaaa")
        data, size = bytearray(capture(day_after(0), 0, 20_000)), 900_000

        async def read():
            nonlocal size
            await asyncio.sleep(5)
            chunk, data[:size], size = bytes(data[:size]), b"", 10 if last.running else len(data)
            return chunk

        upload = first.host.process.spawn(first.host.node.ingest.upload("tap", "stdin", read))
        await asyncio.sleep(10)
        assert any(".piece-" in name for name in last.blobs())
        await site.drain(last, 260)
        assert not upload.done()
        site.destroy(last)
        assert (await upload).new_packets == 20_000
        await until_safe(site)

    run(scenario, tmp_path, audit_every_s=60)
