"""A day loses a tile after a late file's version. The archive has that tile, but `--from` advises a deletion.

With --control, no late file is sent.
"""

from lib import CONTROL, DAY, Captures, lose, main, show, single_server


def case(root):
    site, captures, archive = single_server(root), Captures(root / "taps"), root / "offsite"

    def publish(file):
        site.must("send", file, "--tap", "east", "--done", DAY)
        site.must("publish", DAY)
        site.must("top", DAY, "--by", "src-bytes")

    publish(captures.make(DAY, 200_000, 0, 80_000, hosts=60_000))
    site.must("archive", "all", "--to", archive)
    site.must("delete", DAY, "--captures")
    if not CONTROL:
        publish(captures.make(DAY, 200, 85_000))
    archived = {path.name: path.stat().st_size for path in (archive / "days" / DAY).iterdir()}
    lose(site, site.blobs(0, max(archived, key=archived.get)))
    done = show(site, "archive", DAY, "--from", archive)
    failed = done.returncode or site.run("verify", DAY).returncode
    return failed, f"expected the archive's tile to mend the day, got {(done.stderr or done.stdout)!r}"


main(case)
