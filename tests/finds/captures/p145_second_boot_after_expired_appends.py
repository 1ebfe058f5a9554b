"""P145: a tap boots twice with its clock at zero, and greets alike. The first boot's appends have expired.

Both files are plain pcaps. In the control, the watcher first meets the earlier file when it is closed.
"""

import struct
from subprocess import CalledProcessError

from lib import CONTROL, DAYS, MIDNIGHT_US, cluster, frame, run, wait_for, write


def pcap(count, boot):
    """The clock is set after 30 packets. The first boot crosses midnight, and the second follows it."""
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 262144, 1)
    for n in range(count):
        time_us = n * 1500 + (n >= 30) * (MIDNIGHT_US - 200 * 1500 + boot * 7200 * 10**6)
        packet = frame(n + 1000 * boot * (n >= 5))
        data += struct.pack("<4I", *divmod(time_us, 10**6), len(packet), len(packet)) + packet
    return data


def main(folder):
    with cluster(folder) as hypersum:
        path = write(folder / "east/a.pcap", pcap(300 if CONTROL else 110, 0))
        with path.open("ab", buffering=0) as file, hypersum.watcher(path.parent) as said:
            for sent, end in () if CONTROL else ((110, 150), (150, 300)):
                wait_for(lambda sent=sent: hypersum.taken(DAYS[0]) == sent - 30)
                file.write(pcap(end, 0)[file.tell() :])
            file.close()
            wait_for(lambda: "a.pcap: 300 packets" in said())
        for day in "1970-01-01", *DAYS:
            hypersum("publish", day)
            hypersum("delete", day, "--captures")
        try:
            return False, hypersum("send", write(folder / "east/b.pcap", pcap(300, 1)))
        except CalledProcessError as error:
            if "no longer kept" not in error.stderr:
                raise
            return True, error.stderr


run(main)
