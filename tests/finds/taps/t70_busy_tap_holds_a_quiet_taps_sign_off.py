"""T70: a watcher never signs a quiet tap's day off while another of its taps keeps getting files.

West has one closed file of yesterday, and east gets a file every two minutes. The watcher's clock is moved
on with libfaketime, so that twelve minutes take seconds. In the control, east gets no more files.
"""

import time
from pathlib import Path

from lib import CONTROL, TODAY_S, main, need, packets, until, write

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def case(bench):
    need(FAKETIME, "it needs libfaketime")
    bench.cluster("east", "west")
    write(bench.dir / "spool/west/a.pcap", packets(1, 500))
    write(bench.dir / "spool/east/0.pcap", packets(2, 200, TODAY_S))
    (clock := bench.dir / "clock").write_text("+0")
    faked = {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "PYTHONPATH": str(Path(__file__).resolve().parents[2] / "faults/skewed"),
    }
    watcher = bench.start("send", "--watch", "spool", env=bench.env | faked)

    def await_line(text):
        need(until(lambda: text in watcher.said(), 60), f"{text} wasn't sent")

    await_line("west/a.pcap")
    for step in range(1, 7):
        (bench.dir / "next").write_text(f"+{120 * step}")
        (bench.dir / "next").replace(clock)
        if CONTROL:
            time.sleep(1)
        else:
            write(bench.dir / f"spool/east/{step}.pcap", packets(2, 200, TODAY_S + step))
            await_line(f"east/{step}.pcap")
    signed = until(lambda: "west" in bench.status()["signed_off"], 10, 0.5)
    return signed, f"west's folder hasn't changed for 12 minutes, and its sign-off is there: {signed}"


main(case)
