"""H51: a coordinator that receives only small packets is never replaced, and nothing is published.

That is what a wrong MTU on its switch port does. With --control, it loses small packets too.
It needs what lib.py needs.
"""

import os

from lib import CONTROL, DAY, Site, main, say

WAIT_S = int(os.environ.get("WAIT_S", "45"))


def script(folder):
    site = Site(folder, 6, zones="abcabc")
    site.run("send", *(site.write("east", number, 20_000) for number in range(8)))
    site.run("publish", DAY)
    first = site.coordinator()
    rest = [node for node in site.nodes if node is not first]
    site.store = site.client_file(rest)
    first.drop(rest, "" if CONTROL else "meta length > 1400")
    site.run("send", *(site.write("east", number, 20_000) for number in range(8, 40)))
    say("more files are acknowledged")
    done = site.run("publish", DAY, "--timeout", WAIT_S, check=False, timeout_s=WAIT_S + 90)
    say(f"`publish` has returned {done.returncode} {done.stderr.strip()}")
    say(f"`health` says: {site.run('health', check=False).stdout.strip()}")
    stays = site.coordinator(rest) is first
    got = f"status {done.returncode} from {'the same' if stays else 'another'} coordinator"
    return bool(done.returncode and stays), f"expected a publication; got {got}"


main(script)
