"""T40: one file of a quiet tap counts as several in `manifest` and `taps`.

The watcher sends it at 30 packets, at 60 and at its close. In the control it has ten times as many.
"""

import json

from lib import CONTROL, DAY, HEADER, main, packets


def case(bench):
    bench.cluster()
    step = 300 if CONTROL else 30
    rows, path = packets(1, 3 * step), bench.folder("east") / "a.pcap"
    bench.watch("east")
    with path.open("wb", buffering=0) as file:
        file.write(HEADER)
        for end in step, 2 * step:
            file.write(rows[end - step : end].tobytes())
            bench.await_packets(end)
        file.write(rows[2 * step :].tobytes())
    bench.await_packets(3 * step)
    bench.run("publish", DAY, check=True)
    files = json.loads(bench.run("manifest", DAY, "--json", check=True).stdout)["files"]
    (tap,) = json.loads(bench.run("taps", DAY, "--json", check=True).stdout)
    return files == tap[
        "files"
    ] == 1, f"one file counts as {files} in `manifest`, and {tap['files']} in `taps`"


main(case)
