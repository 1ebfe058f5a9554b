"""O603: while a node is silent, `archive --from` exits 0 and leaves a day unreadable.

In the control, that node is up, and has lost its copy too.
"""

from lib import CONTROL, DAY, Site, capture, run, said, until


def case(folder):
    site, archive = Site(folder, 3), folder / "archive"
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("delete", DAY, "--captures")
    site.ok("archive", "all", "--to", archive)
    name = site.largest_tile(of_packets=True).name
    if not CONTROL:
        site.stop(2)
    for node in site.nodes:
        (site.disk(node) / "blobs" / DAY / name).unlink()
    until(lambda: (name if CONTROL else "silent nodes") in site("health").stdout, 40)
    site.show("health")
    done = site.show("archive", DAY, "--from", archive)
    is_sound = not site.show("verify", DAY).returncode
    return not (done.returncode or is_sound), "a mended day, or a failure", said(done)


run(case)
