"""O32: `health` only warns when full disks have stopped every upload. Needs etcd. Runs 32 nodes.

From 32 nodes up the control nodes hold no data, so their disks stay empty. The workers are filled by
ordinary uploads until `send` fails. `health` should then exit 2. With --zones, nine nodes do the same: two
of three zones are full. With --control the cluster has nine nodes, and all of them fill.
"""

import sys

from lib import CONTROL, Captures, Site, Trouble, main, say, until

DAY, QUOTA = "2026-03-02", 4_000_000
ZONES = "--zones" in sys.argv and not CONTROL


def case(root):
    site = Site(root, 9 if CONTROL or ZONES else 32, settings=[f"disk_bytes={QUOTA}", "audit_every_s=2"])
    if ZONES:
        roomy = site.dir / "roomy.toml"
        roomy.write_text((site.dir / "cluster.toml").read_text().replace(str(QUOTA), str(100 * QUOTA)))
        site.start(site.nodes[::3], config=roomy)
    site.start([node for node in site.nodes if node not in site.processes])
    site.wait()
    captures = Captures(root / "in")
    for _ in range(100):
        paths = captures.many(DAY, len(site.nodes) // 3, packets=200, pad=1400, hosts=3)
        sent = site.run("send", *paths, "--timeout", 6, seconds=60)
        if sent.returncode and site.run("send", captures.make(DAY, packets=10), "--timeout", 8).returncode:
            break
    else:
        raise Trouble("the disks never filled")
    say("send:", sent.stderr.strip().splitlines()[-1])
    full = sum(report["full"] for report in site.status()["reports"].values())
    until(lambda: site.health()[0] == 2, 5)
    code, text = site.health()
    return code != 2, (
        f"expected `health` to exit 2, since {full} of {len(site.nodes)} disks are full and not even 10 "
        "packets "
        f"are taken; it exits {code}: {text}"
    )


main(case)
