"""R31: the commands of `day.exclude(...).hunt()` read other cells than their findings did.

A host scans 1,500 addresses, and sends 5,000 packets to a backup server, which is excluded. The control asks
`hypersum hunt --exclude` instead.
"""

import json
import shlex
import subprocess

from lib import CONTROL, DAY, PYTHON, ask, at, build, main

HUNTER = """
import json, sys, hypersum
found = hypersum.open(sys.argv[1]).day(sys.argv[2]).exclude("10.9.9.9").hunt()
print(json.dumps([{"kind": each.kind, "command": each.command} for each in found]))
"""


def case(folder):
    packets = [(at(DAY, 9, n / 10), "10.0.0.1", f"20.{n % 250}.{n // 250}.1", 22) for n in range(1500)]
    store = build(folder, packets + [(at(DAY, 9, 200 + n / 10), "10.0.0.1", "10.9.9.9") for n in range(5000)])
    if CONTROL:
        found = ask("hunt", DAY, "--store", store, "--exclude", "10.9.9.9")
    else:
        found = json.loads(subprocess.check_output([PYTHON, "-c", HUNTER, store, DAY]))
    (command,) = (each["command"] for each in found if each["kind"] == "scan")
    got = sum(row["packets"] for row in ask(*shlex.split(command)[1:], "--store", store))
    return got == 1500, f"the scan has 1500 packets, and its command shows {got}"


main(case)
