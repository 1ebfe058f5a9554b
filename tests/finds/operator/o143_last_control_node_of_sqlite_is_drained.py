"""O143: with a SQLite catalog, `cluster drain` says that the last control node can be switched off.

Each control node is drained in turn, and switched off if the command says so. With --control, the catalog
is etcd.
"""

import json
import os
import signal
import subprocess
import time

from lib import CONTROL, Trouble, main, program


def case(root):
    folder = root / "cluster"

    def run(*words):
        env = os.environ | {"HYPERSUM_STORE": str(folder / "client.toml")}
        command = [program("HYPERSUM"), *map(str, words)]
        return subprocess.run(command, env=env, capture_output=True, text=True, check=False)

    catalog = "etcd" if CONTROL else "sqlite"
    try:
        if run("cluster", "up", "--dir", folder, "--nodes", 6, "--catalog", catalog, "--detach").returncode:
            raise Trouble("the cluster didn't start")
        stopped = []
        for node in (node for node in json.loads((folder / "cluster.json").read_text()) if node["control"]):
            if run("cluster", "drain", node["id"], "--timeout", 60).returncode:
                break
            os.kill(node["pid"], signal.SIGTERM)
            stopped.append(node["id"])
            time.sleep(3)
        done = run("days")
        return done.returncode, f"nodes {stopped} could be switched off, and `days` exits {done.returncode}"
    finally:
        run("cluster", "down", "--dir", folder)


main(case)
