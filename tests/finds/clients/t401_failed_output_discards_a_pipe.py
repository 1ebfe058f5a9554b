"""T401: `send PIPE PIPE | tee log` is stopped by Ctrl-C, and what was read of the second pipe is lost.

The signal ends `tee` too, so the line for the first pipe can't be printed. In the control, it can.
"""

import os
import signal
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, Cluster, pcap, run, until

PACKETS = 5000  # More than a pipe's buffer takes, so `send` is reading when the write returns.


def case(folder):
    cluster, pipes = Cluster(folder, 3), [folder / "eth0", folder / "eth1"]
    for pipe in pipes:
        os.mkfifo(pipe)
    words = [HYPERSUM, "send", *pipes, "--tap", "east", "--store", cluster.dir / "client.toml"]
    environment = os.environ | {"TMPDIR": str(folder)}
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored one.
    sender = subprocess.Popen(words, stdout=subprocess.PIPE, env=environment)
    CLEANUP.callback(sender.kill)
    writers = [CLEANUP.enter_context(pipe.open("wb")) for pipe in pipes]
    for number, writer in enumerate(writers):
        packets = [(second, f"10.0.{number}.1", "10.9.0.1") for second in range(PACKETS)]
        writer.write(pcap(folder / "made.pcap", packets).read_bytes())
        writer.flush()
    if not CONTROL:
        sender.stdout.close()
    sender.send_signal(signal.SIGINT)
    writers[0].close()
    until(lambda: sender.poll() is not None, 2, 0.05)  # A writer has three seconds to end.
    writers[1].close()
    status = sender.wait(60)
    counted, kept = cluster.day(DAY).get("packets", 0), list(folder.glob("hypersum-unsent-*"))
    return (
        counted + PACKETS * len(kept) < 2 * PACKETS,
        f"{2 * PACKETS:,} packets acknowledged, or kept in a named file",
        f"{counted:,} acknowledged and {len(kept)} files kept, with exit status {status}",
    )


run(case)
