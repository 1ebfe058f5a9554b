"""Stock servers, which a test starts on loopback."""

import contextlib
import shutil
import socket
import subprocess

import pytest

from tests.client.commands import wait_for


def needs(program):
    return pytest.mark.skipif(not shutil.which(program), reason=f"needs {program}")


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def serving(command, port, **options):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(list(map(str, command)), **quiet, **options) as process:
        try:
            wait_for(lambda: listens(port), f"{command[0]} listens")
            yield process
        finally:
            process.kill()
