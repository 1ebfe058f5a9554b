"""A large node gives back the holes between its buffers, and a small one keeps them."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, contextlib, sys
from hypersum.matrix.cells import reuse_memory
from hypersum.node import memory

reuse_memory()
memory.ROOMY_BYTES, memory.LOOK_S = int(sys.argv[1]) << 20, 0
buffers = [b"x" * 2**20 for _ in range(200)]
kept, buffers = buffers[9::10], None

async def look():
    task = asyncio.create_task(memory.give_back())
    for _ in range(5):
        await asyncio.sleep(0)
    task.cancel()

before = memory.resident_bytes()
asyncio.run(look())
print((before - memory.resident_bytes()) >> 20)
"""


@pytest.mark.parametrize(("roomy_mib", "freed_mib"), [(100, 180), (1000, 0)])
def test_freed_buffers_go_back_only_above_the_limit(roomy_mib, freed_mib):
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, str(roomy_mib)])
    assert int(output) == pytest.approx(freed_mib, abs=10)
