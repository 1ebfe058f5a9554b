"""V501: the console's `changes` refuses to compare two taps with a day that had only one of them.

With --control, that day has both.
"""

import http.client
import subprocess
from urllib.parse import urlsplit

from common import CLEANUP, CONTROL, DAY, HYPERSUM, new_tap, run


def case(folder):
    words = [HYPERSUM, "console", "--store", new_tap(folder, "2027-01-04" if CONTROL else DAY), "--port", "0"]
    console = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    CLEANUP.callback(console.kill)
    link = urlsplit(console.stdout.readline().strip())
    headers = {"Authorization": f"Bearer {link.fragment.removeprefix('token=')}"}
    connection = http.client.HTTPConnection(link.netloc, timeout=60)
    connection.request("GET", f"/api/changes?day={DAY}&tap=east,west&against_day=1d", headers=headers)
    reply = connection.getresponse()
    return reply.status != 200, "an answer, as `diff` gives", (reply.status, reply.read())


run(case)
