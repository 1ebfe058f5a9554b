"""T39: after a moment in which an open file couldn't be read, the watcher takes it for closed and signs off.

One writer's file has yesterday's packets, and 10 more wait in its buffer. Another's has today's. The first
loses its permissions for two seconds. The control leaves them alone. It needs root and `setpriv`, to start a
watcher that permissions bind.
"""

import time

from lib import CONTROL, TODAY, TODAY_S, main, packets, until, write


def case(bench):
    bench.cluster("east")
    quiet = write(bench.dir / "east/eth0.pcap", packets(1, 1000))
    write(bench.dir / "east/eth1.pcap", packets(2, 1000, TODAY_S))
    with quiet.open("ab") as file:
        file.write(packets(3, 10, TODAY_S - 1).tobytes())
        bench.watch("east", before=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
        bench.await_packets(1000)
        bench.await_packets(1000, TODAY)
        quiet.chmod(0o644 if CONTROL else 0)
        time.sleep(2)
        quiet.chmod(0o644)
        signed = until(lambda: bench.status()["signed_off"], 70, 1)
        counted = bench.status()["packets"]
    return not signed, f"with the file still open, and {counted} of 1010 packets sent, {signed} signed off"


main(case)
