"""O509: a slow `archive --to` that began before a withdrawal erases it from the archive when it ends.

A pause stands in for a long copy. In the control, the slow run ends before the withdrawal.
"""

import signal
import subprocess

from lib import CLEANUP, CONTROL, DAY, HYPERSUM, Site, capture, need, run


def case(folder):
    site, archive, caveat = Site(folder), folder / "offsite", "no sign-off from east"
    site.publish(capture(folder / "east" / "1.pcap"))
    slow = subprocess.Popen(
        [HYPERSUM, "archive", "all", "--to", archive, "--store", site.dir / "client.toml"]
    )
    CLEANUP.callback(slow.kill)
    if CONTROL:
        slow.wait(60)
    else:
        while not (archive / "days").exists():
            need(slow.poll() is None, "the run has failed")
        slow.send_signal(signal.SIGSTOP)
        need(not (archive / "versions").exists(), "the run was paused too late")
    site.ok("tap", "withdraw", "east", DAY)
    site.ok("archive", DAY, "--to", archive)
    need(caveat in site.ok("top", DAY, store=archive).stderr, "the withdrawal didn't reach the archive")
    slow.send_signal(signal.SIGCONT)
    status = slow.wait(60)
    told = site.ok("top", DAY, store=archive).stderr.strip()
    return caveat not in told, repr(caveat), f"status {status} from the slow run, and then {told!r}"


run(case)
