"""A result is written whole, or its command fails."""

import os
import resource
import subprocess
import sys

import pytest

from tests.analysis.stores import publish
from tests.exports.samples import DAY

TRAFFIC = {(DAY, 1): {(f"10.0.{n // 250}.{n % 250}", "10.9.9.9"): 1 for n in range(2000)}}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("output"), TRAFFIC)


def test_a_short_write_fails_the_command_though_python_is_told_not_to_buffer(store, tmp_path):
    with (tmp_path / "day.csv").open("wb") as file:
        done = subprocess.run(
            [sys.executable, "-m", "hypersum", "export", DAY, "--store", store],
            stdout=file,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, 20_000)),
            check=False,
        )
    assert done.returncode == 1 and b"File too large" in done.stderr
