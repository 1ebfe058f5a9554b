"""H27: a worker that can call all but the coordinator stays in service. Needs what lib.py needs.

The coordinator loses what one worker sends to its port. Files of 6 MB are sent, each by its own `send`,
and each may take 40 s, far longer than finding a mute node does. --control loses nothing.
"""

import time

from lib import CONTROL, PORT, Site, main, say, until

FILES, PATIENCE_S = 24, 40


def script(folder):
    site = Site(folder)
    coordinator, worker = site.coordinator(), site.workers[0]
    if not CONTROL:
        coordinator.drop([worker], f"tcp dport {PORT}")
    store, sends = site.client_file([coordinator]), []
    for number in range(FILES):
        sends.append(site.spawn("send", site.write("east", number, 6000, pad=1000), store=store))
        time.sleep(0.4)
    until(lambda: all(send.poll() is not None for send in sends), PATIENCE_S)
    waiting = sum(send.poll() is None for send in sends)
    say(f"the worker answers {site.call(worker, 'list-days')}")
    health = site.run("health", store=store, check=False).stdout.strip()
    named = sum(site.ask("reserve", [coordinator]) == worker.id for _ in range(20))
    return bool(waiting), (
        f"expected every file to be acknowledged; {waiting} of {FILES} wait after {PATIENCE_S} s, "
        f"`health` says {health!r}, and {named} of 20 replies to `reserve` name the worker"
    )


main(script)
