"""A power cut soon after `--remove-sent` has removed a file holds that file's day for good.

The spool and the notes are on an ext4 image with the default options, which is shut down without flushing.
`--control` only kills the watcher. It needs root, and a loop device.
"""

import fcntl
import os
import struct
import subprocess
import time

from lib import CONTROL, DAY, TODAY, TODAY_S, end, main, need, own_mounts, packets, pcap, until, write

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*words):
    subprocess.run(words, check=True)


def case(bench):
    bench.cluster("east")
    own_mounts()
    image, disk = bench.dir / "image", bench.folder("disk")
    run("mkfs.ext4", "-q", image, "64M")
    run("mount", "-o", "loop", image, disk)
    bench.stack.callback(subprocess.run, ["umount", "-l", disk])
    spool, env = bench.folder("disk/east"), {**bench.env, "XDG_STATE_HOME": f"{disk}/state"}
    watcher = bench.watch("--remove-sent", spool, env=env)
    with (spool / "a.pcap").open("wb", buffering=0) as file:
        file.write(pcap(packets(1, 500)))
        bench.await_packets(500)
        run("sync", "--file-system", disk)  # As Linux does by itself, once a file has been open for 30 s.
    need(until(lambda: not any(spool.iterdir()), 30), "the file wasn't removed")
    time.sleep(8)  # ext4 commits the removal within five.
    if not CONTROL:
        need(os.path.ismount(disk), "the image isn't mounted")
        fcntl.ioctl(
            descriptor := os.open(disk, os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH)
        )
        os.close(descriptor)
    end(watcher)
    need(until(lambda: not subprocess.call(["umount", disk]), 30), "the image is busy")
    run("mount", "-o", "loop", image, disk)
    watcher = bench.watch("--remove-sent", spool, env=env)
    write(spool / "b.pcap", packets(2, 200, TODAY_S + 2))
    bench.await_packets(200, TODAY)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    line = f"{DAY} has {status['packets']} of 500 packets, signed off by {status['signed_off']}"
    return bool(status["signed_off"]), line


main(case)
