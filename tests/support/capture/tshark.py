"""Running tshark, where it is installed."""

import shutil
import subprocess

import pytest

needs_tshark = pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")


def tshark(data, *fields):
    command = ["tshark", "-n", "-r", "-", "-T", "fields", *(f"-e{field}" for field in fields)]
    output = subprocess.run(command, input=data, capture_output=True, check=True).stdout
    return [tuple(filter(None, line.split("\t"))) for line in output.decode().splitlines()]
