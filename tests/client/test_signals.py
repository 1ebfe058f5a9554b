"""A command acts on a signal that reaches a working thread, whatever its main thread waits for."""

import signal
import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, signal, sys, threading, time
from hypersum.cli import main

def work():
    time.sleep(0.3)  # So that the main thread is waiting.
    signal.pthread_kill(threading.get_ident(), {number})

def command(**_):
    threading.Thread(target=work, daemon=True).start()
    {wait}

signal.signal(signal.SIGINT, signal.default_int_handler)
main.make_app = lambda _: command
main.main()
"""


@pytest.mark.parametrize(
    "command, number, wait, status",
    [
        ("top", signal.SIGTERM, "threading.Event().wait()", 128 + signal.SIGTERM),
        ("archive", signal.SIGINT, "threading.Event().wait()", -signal.SIGINT),
        ("build", signal.SIGINT, "asyncio.run(asyncio.Event().wait())", -signal.SIGINT),
    ],
)
def test_a_signal_ends_a_wait_without_a_limit(command, number, wait, status):
    words = [sys.executable, "-c", SCRIPT.format(number=int(number), wait=wait), command]
    assert subprocess.run(words, capture_output=True, timeout=60, check=False).returncode == status
