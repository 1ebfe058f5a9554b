"""What a node logs of work that fails after its caller has gone."""

import subprocess
import sys

import pytest

NODE = """
import asyncio
from hypersum import errors
from hypersum.server import logs

async def work():
    await asyncio.sleep(0)
    raise {error}("no coordinator")

async def main():
    asyncio.shield(task := asyncio.create_task(work())).cancel()
    await asyncio.wait([task])

logs.configure()
asyncio.run(main())
"""


@pytest.mark.parametrize("error", ["errors.Unavailable", "errors.InvariantError", "KeyError"])
def test_it_is_a_traceback_unless_a_peer_was_merely_away(error):
    done = subprocess.run([sys.executable, "-c", NODE.format(error=error)], capture_output=True, check=True)
    assert (b"Traceback" in done.stderr) == (error != "errors.Unavailable")
    assert b"no coordinator" in done.stderr and done.stderr.count(b"\n") == 1
