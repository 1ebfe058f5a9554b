"""T164: without leases, `mon0-TIME.pcap` and `mon1-TIME.pcap` pass for one writer's, and a day is signed off.

The watcher may take no lease on the files, as if it ran as another user. `--control` has `eth0` and `eth1`.
Two other names may be given as arguments.
"""

import os
import sys
import time

from lib import CONTROL, TODAY_S, YESTERDAY_S, main, packets, pcap, until, write

NOBODY = 65534
NAMES = ("eth0", "eth1") if CONTROL else sys.argv[1:] or ("mon0", "mon1")


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")

    def name(writer, second):
        return spool / time.strftime(f"{writer}-%Y%m%d-%H%M%S.pcap", time.gmtime(second))

    with name(NAMES[0], TODAY_S - 300).open("wb", buffering=0) as quiet:
        quiet.write(pcap(packets(1, 500, TODAY_S - 300)))  # Its writer has more in a buffer.
        os.utime(quiet.name, (TODAY_S - 200,) * 2)
        os.utime(write(name(NAMES[1], YESTERDAY_S), packets(2, 500)), (TODAY_S - 1,) * 2)
        write(name(NAMES[1], TODAY_S), packets(3, 500, TODAY_S))
        for path in spool.iterdir():
            os.chown(path, NOBODY, NOBODY)
        bench.watch(spool, before=["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"])
        bench.await_packets(1000)
        signed = until(lambda: bench.status()["signed_off"], 20, 0.5)
    return not signed, f"signed off by {signed} while {quiet.name} was open"


main(case)
