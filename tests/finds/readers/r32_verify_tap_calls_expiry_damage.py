"""R32: `verify --tap` reports a sound day as damaged once its captures have expired, and advises a rebuild.

The control leaves `--tap` out.
"""

from lib import CONTROL, DAY, at, cluster, main, wait_until, write_random


def case(folder):
    write_random(folder / "east/a.pcap", 1000, at(DAY, 9), seed=1)
    with cluster(folder) as nodes:
        nodes.run("send", folder / "east")
        nodes.run("publish", DAY)
        deleted = lambda: not nodes.run("delete", DAY, "--captures", check=False).returncode  # noqa: E731
        wait_until(deleted, 60, "the captures weren't deleted")
        gone = lambda: nodes.run("stats", DAY, "--tap", "east", check=False).returncode  # noqa: E731
        wait_until(gone, 120, "the leaves weren't removed")
        words = ["verify", DAY, "--deep", "--json", *([] if CONTROL else ["--tap", "east"])]
        done = nodes.run(*words, check=False)
    damaged = '"ok":false' in done.stdout or "restore the copies" in done.stderr
    return not damaged, f"exit {done.returncode}: {done.stdout.strip()} {done.stderr.strip()}"


main(case)
