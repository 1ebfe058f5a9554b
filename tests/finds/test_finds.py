"""Each script here shows a bug that is still open, on the real programs. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPTS = sorted(Path(__file__).parent.glob("*/[a-z][0-9]*_*.py"))
RIGHT, SHOWN = 0, 1


class BugShown(Exception):
    """Only this is expected. A script that fails in another way fails the test."""


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="a script makes a network, which needs root")
# Not strict, since some of the bugs are races, which a run may miss.
@pytest.mark.xfail(raises=BugShown, reason="an open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_the_promise_holds(script):
    programs = Path(sys.executable).parent
    environment = {"HYPERSUM": str(programs / "hypersum"), "PATH": f"{os.environ['PATH']}:{programs}"}
    done = subprocess.run(
        [sys.executable, script], env=os.environ | environment, capture_output=True, text=True, check=False
    )
    if done.returncode == SHOWN and "Traceback" not in done.stderr:
        raise BugShown(done.stdout)
    assert done.returncode == RIGHT, done.stdout + done.stderr
