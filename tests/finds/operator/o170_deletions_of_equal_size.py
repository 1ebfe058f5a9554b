"""O170: two histories' deletions of different files are taken for one, if the files are equally long.

The lost history deletes a day with a file that was sent by hand. The old catalog deletes it with a file of
the tap's watcher. After the restore, the watcher sends its file again, and must leave the sign-off to
`send --done`. With --control, the first file has one packet less.
"""

import subprocess
import time

import two_histories
from lib import CONTROL, Captures, Trouble, main, until

DAY = "2026-03-02"


def delete(site):
    site.must("publish", DAY)
    site.must("delete", DAY)


def has_captures(site):
    return site.days().get(DAY, {}).get("receipts")


def case(root):
    site = two_histories.begin(root)
    site.must("tap", "add", "east", "west")
    captures = Captures(root / "in")
    by_hand = captures.make(DAY, packets=499 if CONTROL else 500, tap="elsewhere")
    spooled = captures.make(DAY, packets=500, start_s=7200)
    two_histories.true_history(site)
    site.must("send", "--tap", "east", by_hand)
    delete(site)
    two_histories.side_history(site)
    watch = [site.program, "send", "--watch", root / "in" / "east", "--tap", "east", "--store", site.client]
    with subprocess.Popen(watch) as watcher:
        until(lambda: has_captures(site), 60)
        time.sleep(3)
        watcher.terminate()
    delete(site)
    if two_histories.restore(site).returncode:
        raise Trouble("the restore failed")
    spooled.write_bytes(spooled.read_bytes())  # It is put back, to be sent again.
    captures.make("2026-03-03")  # A later packet lets the watcher sign the day off.
    with subprocess.Popen(watch) as watcher:
        until(lambda: has_captures(site), 60)
        until(lambda: site.days().get(DAY, {}).get("signed_off"), 30)
        watcher.terminate()
    day = site.days()[DAY]
    return day["signed_off"], f"with {day['receipts']} of its 2 files, signed off by {day['signed_off']}"


main(case)
