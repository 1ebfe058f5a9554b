"""T160: while its tap sends an older day by hand, a watcher that owes a sign-off sends nothing.

An operator sends an old capture by hand, with curl on a slow link. `--control` sends it as another tap.
"""

import time
import tomllib

from lib import CONTROL, HEADER, TODAY, TODAY_S, YESTERDAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    client = tomllib.loads((bench.dir / "cluster/client.toml").read_text())
    (bench.dir / "ca.pem").write_text(client["ca_certificate"])
    watcher = bench.watch("--remove-sent", spool := bench.folder("east"))
    with (spool / "b.pcap").open("wb", buffering=0) as live:
        live.write(HEADER + packets(1, 500, TODAY_S).tobytes())
        bench.await_packets(500, TODAY)

        old = write(bench.dir / "old.pcap", packets(2, 1_000_000, YESTERDAY_S - 5 * 86400))
        url = f"https://{client['addresses'][0]}/v1/captures/{'west' if CONTROL else 'east'}/"
        access = "--cacert", "ca.pem", "--oauth2-bearer", client["token"], "--noproxy", "*"
        curl = bench.spawn(["curl", "-sS", "--fail-with-body", "--limit-rate", "1M", *access, "-T", old, url])
        time.sleep(5)
        write(bench.dir / "a.pcap", packets(3, 500)).rename(spool / "a.pcap")  # Yesterday's last file.
        bench.await_packets(500)
        time.sleep(3)

        live.write(packets(1, 500, TODAY_S + 1).tobytes())
    write(bench.dir / "c.pcap", packets(1, 500, TODAY_S + 2)).rename(spool / "c.pcap")
    until(lambda: bench.status(TODAY)["packets"] == 1500, 40, 0.5)
    count = bench.status(TODAY)["packets"]
    need(count == 1500 or curl.poll() is None, f"the upload ended early: {curl.said()}")
    return count == 1500, f"{count} of today's 1500 packets came within 40 s. It said: {watcher.said()!r}"


main(case)
