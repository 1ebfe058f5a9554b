"""A file that `send --remove-sent` takes while the watcher is stopped holds its day for good.

`--control` leaves the file to the watcher.
"""

from lib import CONTROL, DAY, TODAY, TODAY_S, main, packets, pcap, until, write


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    watcher = bench.watch("--remove-sent", spool)
    with (spool / "a.pcap").open("wb", buffering=0) as file:
        file.write(pcap(packets(1, 500)))
        bench.await_packets(500)
        watcher.terminate()
        watcher.wait()
    if not CONTROL:
        bench.run("send", "--remove-sent", spool, check=True)
    watcher = bench.watch("--remove-sent", spool)
    write(spool / "b.pcap", packets(2, 200, TODAY_S + 2))
    bench.await_packets(200, TODAY)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    line = f"{DAY} has {status['packets']} of 500 packets, signed off by {status['signed_off']}"
    return bool(status["signed_off"]), line


main(case)
