"""Namespaces in which a real recorder runs."""

import os
import shutil
import subprocess

import pytest


def needs(*programs):
    missing = [program for program in programs if not shutil.which(program)]
    return pytest.mark.skipif(bool(missing), reason=f"not installed: {missing}")


class Machine:
    """A network and a /run of its own. Its processes end with the stack."""

    def __init__(self, stack):
        self.stack, self.inside = stack, []
        script = "mount -t tmpfs -o mode=755 none /run && ip link set lo up && echo && exec cat"
        holder = self.start(
            "unshare", "--net", "--mount", "sh", "-c", script, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        if not holder.stdout.readline():
            pytest.skip("namespaces can't be made here")
        self.pid, self.inside = holder.pid, ["nsenter", f"--target={holder.pid}", "--net", "--mount"]

    def start(self, *words, **options):
        process = self.stack.enter_context(subprocess.Popen([*self.inside, *map(str, words)], **options))
        self.stack.callback(process.terminate)
        return process

    def run(self, *words, check=True):
        done = subprocess.run([*self.inside, *map(str, words)], capture_output=True, text=True, timeout=120)
        assert not (check and done.returncode), done.stderr
        return done

    def record(self, words):
        """Its local time is far from UTC."""
        process = self.start(*words, stderr=subprocess.PIPE, env=os.environ | {"TZ": "AAA-9"})
        assert b"listening on eth0" in (line := process.stderr.readline()), line
        return process
