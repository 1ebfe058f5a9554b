"""T81: `--remove-sent` removes a file that `rsync --append` has queued, and rsync then leaves it with a hole.

rsync notes each file's length long before it opens it, if a slow link has another file on it.
With --control the watcher removes nothing. It needs `rsync`.
"""

import subprocess

import lib


def case(bench):
    bench.cluster("east")
    source, spool, rows = bench.folder("source"), bench.folder("east"), lib.packets(2, 2000)
    lib.write(source / "a.pcap", lib.packets(1, 10_000))
    lib.write(source / "b.pcap", rows)
    lib.write(spool / "b.pcap", rows[:1000])  # From rsync's last run.
    rsync = ["rsync", "-r", "--append", f"{source}/", f"{spool}/"]
    slow = bench.spawn([*rsync, "--bwlimit=40"])
    lib.need(lib.until((spool / "a.pcap").exists, 30), "rsync didn't start")
    watcher = bench.watch(spool, *(() if lib.CONTROL else ("--remove-sent",)))
    lib.need(slow.wait(60) == 0, f"rsync failed: {slow.said()}")
    subprocess.run(rsync, check=True)  # Its next run.
    lib.until(lambda: bench.status()["packets"] >= 12_000, 20, 0.5)
    found = bench.status()["packets"]
    refusal = next((line for line in watcher.said().splitlines() if "offset" in line), "")
    lib.need(found == 12_000 or refusal, "the watcher is late")
    return found == 12_000, f"expected 12,000 packets, and the day has {found:,}. {refusal}"


lib.main(case)
