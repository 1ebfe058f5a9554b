"""The simulated site follows its seed alone. Otherwise every test that uses it could fail by chance."""

import asyncio

from tests.placement.site import run


def test_two_runs_leave_the_same_bytes_at_the_same_time(tmp_path):
    ends = []

    async def scenario(site):
        await site.found("abcabc")
        await site.fill([-1])
        await asyncio.sleep(15)
        await site.fill([0])
        disks = [{name: path.read_bytes() for name, path in m.blobs().items()} for m in site.machines]
        ends.append((asyncio.get_running_loop().time(), disks))

    for name in "first", "later":
        run(scenario, tmp_path / name)
    assert ends[0] == ends[1] and all(ends[0][1])
