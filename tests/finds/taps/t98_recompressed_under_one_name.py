"""T98: a grown file that is compressed again under the same name can't be drilled, however often it is built.

With --control the second compressed copy has another name, and the first is removed.
"""

import subprocess

from lib import CONTROL, DAY, last_line, main, packets, write


def case(bench):
    rows, folder = packets(1, 5000), bench.folder("east")
    for count, name in (2000, "a.pcap.gz"), (5000, "b.pcap.gz" if CONTROL else "a.pcap.gz"):
        live = write(bench.dir / "live.pcap", rows[:count])
        (folder / "a.pcap.gz").unlink(missing_ok=True)
        (folder / name).write_bytes(subprocess.check_output(["gzip", "-c", live]))
        bench.run("build", folder, "--out", "store", check=True)
    bench.run("build", folder, "--out", "store", check=True)
    done = bench.run("drill", DAY, "--by", "proto", "--store", "store")
    return (
        "5,000" in done.stdout,
        f"drill gave status {done.returncode}: {last_line(done.stderr or done.stdout)}",
    )


main(case)
