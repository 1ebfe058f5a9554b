"""C522: after a few stalls, a standby waits so long that the cluster stops until dead nodes return.

The coordinator is paused six times, for 1.4 to 10 s. Then two machines of five are killed:
the coordinator's, and one with two workers. With --control, nothing is paused.
"""

import os
import re
import signal
import time

from lib import CONTROL, DAY, Site, capture, need, run, say, until


class SharingSite(Site):
    def id(self, node):
        host, _, port = super().id(min(node, 4)).partition(":")
        return f"{host}:{int(port) + (node == 5)}"


def coordinator(site):
    logs = ((node, (site.dir / f"node{node}.log").read_text()) for node in range(3))
    return max(
        (int(term), node) for node, log in logs for term in re.findall(r"coordinating term (\d+)", log)
    )[1]


def case(folder):
    site = SharingSite(folder, 6)
    site.publish(capture(folder / "east" / "one.pcap"))
    for seconds in () if CONTROL else (1.4, 2.4, 4, 6.5, 10, 10):
        os.killpg(group := site.running[coordinator(site)].pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.killpg(group, signal.SIGCONT)
        site.ok("cluster", "wait", *map(site.id, site.nodes))
    site.ok("top", DAY)
    site.stop(node := coordinator(site), 4, 5)
    began = time.monotonic()
    need(until(lambda: coordinator(site) != node, 60), "nobody took over")
    say(f"the coordinator was replaced after {time.monotonic() - began:.1f} s")
    sent = site.show("send", capture(folder / "west" / "two.pcap"), "--timeout", 30)
    return sent.returncode, "service from the three other machines", site("health").stdout[:400]


run(case)
