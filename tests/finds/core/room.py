"""What the scripts about room share: a cluster with quotas that holds published days."""

import subprocess
import tomllib
from datetime import date, timedelta

from lib import CLEANUP, HYPERSUM, MB, capture, need, until


def file_of(path, day, megabytes, seed):
    capture(path, day, int(megabytes * MB / 1416), seed=seed, cells=50, snap=1400)
    return path


def kept(cluster):
    """Return how many of the days of `publish_days` still have their captures."""
    usage = need(until(cluster.status, 30), "no status")["usage"]
    return sum(one["capture_bytes"] > 0 for one in usage if one["day"].startswith("2020-03"))


def publish_days(cluster, folder, days, megabytes):
    for number in range(days):
        day = str(date(2020, 3, 1) + timedelta(number))
        cluster.ok("send", file_of(folder / "east/old.pcap", day, megabytes, number))
        cluster.ok("publish", day)
    cluster.wait_audited()
    need(until(lambda: kept(cluster) == days, 60), "the days were not audited")


def begin(cluster, log, *words):
    """Start a command, with its output in `log`."""
    words = [HYPERSUM, "--store", cluster.dir / "client.toml", *map(str, words)]
    with log.open("w") as file:
        process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=file)
    CLEANUP.callback(process.kill)
    return process


def put(cluster, node, path):
    """Send a whole file with curl. Return the reply, which ends with its status."""
    config = tomllib.loads((cluster.dir / "client.toml").read_text())
    words = ["curl", "-sSk", "--noproxy", "*", "-m", "100", "-w", " %{http_code}", "-T", path]
    words += ["-H", f"Authorization: Bearer {config['token']}"]
    words += [f"https://{cluster.addresses[node]}/v1/captures/east/{path.name}"]
    return subprocess.run(words, capture_output=True, text=True, check=False).stdout
