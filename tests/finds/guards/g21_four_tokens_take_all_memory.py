"""G21: four taps' stalled uploads take all of a process's budget, and a sound tap's file is refused.

Four tokens each begin up to 45 uploads of 5 MB on one node, one token after the other, and stall.
A fifth tap then sends one file there. --control has only two such tokens. It needs what lib.py needs.
"""

import time

from lib import CONTROL, Cluster, pcap, run


def main():
    cluster, links, data = Cluster(nodes=1, controls=1), [], pcap(40_000, 1)
    sound = cluster.token("sound", "tap", "west")
    for number in range(2 if CONTROL else 4):
        token = cluster.token(f"faulty{number}", "tap", f"tap{number}")
        head = f"PUT /v1/captures/tap{number}/a.pcap HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
        for _ in range(45):
            links.append(link := cluster.socket(0))
            link.sendall(f"{head}Content-Length: 5000000\r\n\r\n".encode() + data[:100])
        time.sleep(0.5)
    reply = cluster.request(0, "PUT", "/v1/captures/west/a.pcap", data, sound)
    return reply[0] != 200, "200 for the sound tap", reply


run(main)
