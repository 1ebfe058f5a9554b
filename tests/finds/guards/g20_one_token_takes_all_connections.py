"""G20: one tap's stalled calls take all of a process's connections, and every other token is refused.

A token that is bound to one tap begins 4,100 small calls on one node, and never ends their bodies.
Another tap, a reader and the admin then ask that node. --control begins only 1,000.
It needs what lib.py needs, and a limit of 16,384 open files.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, need, pcap, run


def main():
    cluster = Cluster(nodes=1, controls=1)
    faulty, sound = cluster.token("faulty", "tap", "east"), cluster.token("sound", "tap", "west")
    reader = cluster.token("reader", "read")
    head = f"POST /v1/sign-off HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {faulty}\r\n"

    def stall(_):
        link = cluster.socket(0)
        link.sendall(f"{head}Content-Length: 40\r\n\r\n{{".encode())
        return link

    def drip():
        for link in links:
            with contextlib.suppress(OSError):
                link.sendall(b" ")

    links = []
    with ThreadPoolExecutor(8) as pool:
        for _ in range(1 if CONTROL else 4):
            links += pool.map(stall, range(1025))
            drip()
    time.sleep(1)
    replies = {
        "another tap": cluster.request(0, "PUT", "/v1/captures/west/a.pcap", pcap(100, 1), sound),
        "a reader": cluster.try_call("list-days", token=reader),
        "the admin's revocation": cluster.try_call("revoke-token", {"name": "faulty"}),
    }
    need(cluster.procs[0].poll() is None, "the node has ended")
    came = {who: status if status == 200 else (status, said) for who, (status, said) in replies.items()}
    return set(came.values()) != {200}, "200 for the other tokens", came


run(main)
