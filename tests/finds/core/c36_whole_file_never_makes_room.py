"""C36: published captures nearly fill the disks, and a tap uploads its next file with a plain PUT.

It must be taken. It is refused for lack of room, though no disk is full, so no capture ever goes early.
--control   the same files are sent with `hypersum send`.
"""

import http.client
import re
import ssl
import tomllib

from lib import CONTROL, MB, Cluster, capture, run, say, until

OLD, DAY, QUOTA = "2026-03-01", "2026-03-02", 80 * MB


def put(cluster, node, path):
    token = tomllib.loads((cluster.dir / "client.toml").read_text())["token"]
    context = ssl.create_default_context(cafile=cluster.dir / "ca.pem")
    connection = http.client.HTTPSConnection(cluster.addresses[node], context=context, timeout=20)
    try:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("PUT", f"/v1/captures/a/{path.name}", path.read_bytes(), headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except OSError as error:
        return 0, repr(error)
    finally:
        connection.close()


def case(folder):
    cluster, replies = Cluster(folder, 3, disk_bytes=QUOTA, audit_every_s=3), []
    for seed, share in enumerate((0.2, 0.4, 0.6, 0.75, 0.83)):  # A disk is full at 0.85.
        packets = int(share * QUOTA - max(cluster.used())) // 1050
        capture(path := folder / f"{seed}.pcap", OLD, packets, seed=seed, cells=100, snap=1034)
        if seed:
            cluster.ok("send", path, "--tap", "a", "--timeout", 20)
        else:
            say("with room:", put(cluster, 0, path)[0])
    cluster.ok("publish", OLD)

    def is_taken(path):
        if CONTROL:
            return not cluster("send", path, "--tap", "a", "--timeout", 40).returncode
        replies.append(put(cluster, len(replies) % 3, path))
        return replies[-1][0] == 200

    for seed in 10, 11:
        capture(path := folder / f"{seed}.pcap", DAY, 3000, seed=seed, cells=100, snap=1034)
        if not (taken := until(lambda path=path: is_taken(path), 40, 2)):
            break
    gone = re.findall(r"captures of (\S+) go early", cluster.logs())
    return (
        not taken and not gone,
        f"the captures of {OLD} to go early, and two files of 3 MB to be taken",
        f"those of {gone or 'no day'} went, the last reply is {replies[-1:]}, and health {cluster.health()}",
    )


run(case)
