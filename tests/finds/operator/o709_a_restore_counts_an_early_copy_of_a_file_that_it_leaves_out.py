"""O709: a restore leaves a file out, and counts its early copy, with packets that an expired file has.

In the control, no early copy is sent.
"""

from lib import CONTROL, DAY, Site, capture, run

HEAD, RECORD = 24, 58  # The bytes of each in a pcap from `capture`.


def case(folder):
    site = Site(folder, 7, data_stripes=1)
    whole = capture(folder / "whole.pcap", 3000, lasts_s=600).read_bytes()

    def send(first, end):
        path = folder / f"{first}-{end}.pcap"
        path.write_bytes(whole[:HEAD] + whole[HEAD + first * RECORD : HEAD + end * RECORD])
        site.ok("send", path, "--tap", "east")

    def on_old_catalog():
        send(1300, 3000)
        site.ok("publish", DAY)
        site.ok("delete", DAY, "--captures")

    send(400, 1400)
    site.fork(lambda: [send(0, end) for end in ([3000] if CONTROL else [3000, 800])], on_old_catalog)
    site.show("cluster", "restore", "--without=5")  # It fails, and names the whole file.
    site.ok("cluster", "restore", "--without=1")
    site.ok("publish", DAY)
    return (total := site.total()) > 3000, "at most 3,000 packets", f"{total:,}"


run(case)
