"""R601: 600 new sources call a host over the day. A late file then shows a flood of it in hour 17.

`hunt` lists both, and a follower must report both. With --control, the flood hits another host.
"""

import json
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, hunted, link, need, ok, outside, pcap, run, until

HOST = "10.2.0.1"
VICTIM = "10.3.0.1" if CONTROL else HOST
SCANNER = "198.51.100.1"  # It ranks last, so its finding shows that the late file has been hunted.


def case(folder):
    hunted(folder, [one for n, source in enumerate(outside(20, 600)) for one in link(n % 24, source, HOST)])
    hunt = ["--store", folder / "store", "hunt", DAY, "--home", "10.0.0.0/8"]
    log = folder / "findings.jsonl"

    def follow_until(text):
        """A follower's first hunt is a whole one, however slow the machine is."""
        with log.open("ab") as out:
            follower = subprocess.Popen(
                [HYPERSUM, *hunt, "--follow", "--state", folder / "state"],
                stdout=out,
                stderr=subprocess.DEVNULL,
            )
        CLEANUP.callback(follower.kill)
        need(until(lambda: text in log.read_text(), 600), f"no finding for {text}")
        until(follower.poll, 2)  # It notes a finding just after printing it.
        follower.terminate()
        follower.wait()

    follow_until(HOST)
    late = [one for source in outside(30, 40) for one in link(17, source, VICTIM, 2000)]
    late += [one for n in range(200) for one in link(5, SCANNER, f"10.9.{n}.1")]
    ok("build", pcap(folder / "west" / "late.pcap", late), "--out", folder / "store")
    follow_until(SCANNER)
    listed, told = (
        sorted(one["value"] for one in found if one["kind"] == "flood")
        for found in (json.loads(ok(*hunt, "--json")), map(json.loads, log.read_text().splitlines()))
    )
    return max(told) < 80_000, f"floods of {listed}, as `hunt` lists them", told


run(case)
