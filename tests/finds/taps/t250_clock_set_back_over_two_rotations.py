"""T250: a clock that is set back by over two of dumpcap's rotations holds the day for good.

It needs dumpcap and libfaketime. Files last 10 s, and the clock is set back by 25 s, for names and packets.
With --control it is set back by 5 s.
"""

import subprocess
import time
from pathlib import Path

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, main, need, packets, until


def case(bench):
    bench.cluster("east")
    spool, clock = bench.folder("east"), bench.dir / "clock"

    def set_clock(second):
        (new := bench.dir / "new").write_text(time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(second)))
        new.rename(clock)

    back_s = 5 if CONTROL else 25
    seconds = [YESTERDAY_S + 3600 + 10 * index - back_s * (index > 4) for index in range(10)]
    faked = {
        "LD_PRELOAD": str(need(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None), "faketime")),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "TZ": "UTC",
    }
    watcher = bench.watch("--remove-sent", spool)
    set_clock(seconds[0])
    command = "dumpcap", "-q", "-i", "-", "-b", "packets:500", "-w", spool / "east.pcapng"
    dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0, env=bench.env | faked)
    dumpcap.stdin.write(HEADER)
    for second, next_s in zip(seconds, [*seconds[1:], TODAY_S], strict=True):
        rows = packets(1, 500, second, step_us=1000)
        dumpcap.stdin.write(rows[:250].tobytes())
        time.sleep(1)
        set_clock(next_s)
        dumpcap.stdin.write(rows[250:].tobytes())
        time.sleep(0.5)
    dumpcap.stdin.write(packets(1, 200, TODAY_S).tobytes())
    dumpcap.stdin.close()
    dumpcap.wait(30)
    bench.await_packets(5000)
    signed = until(lambda: bench.status()["signed_off"], 20, 0.5)
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    return bool(signed), f"{DAY} has all 5000 packets, and is signed off by {signed}. {said[-1:]}"


main(case)
