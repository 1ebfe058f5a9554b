"""`--check` mends a damaged blob, and the damaged file is removed. Later the mended copy is damaged too.

Every `--check` then fails, though the cluster has the blob. With --control, the first file stays.
"""

from lib import CONTROL, DAY, Captures, main, publish_whole, show, single_server


def damage(path):
    data = path.read_bytes()
    path.write_bytes(bytes([data[0] ^ 1]) + data[1:])


def case(root):
    site, archive = single_server(root), root / "offsite"
    publish_whole(site, Captures(root / "captures"))
    site.must("archive", DAY, "--to", archive)
    damage(first := next((archive / "days" / DAY).glob("*.tile-*")))
    site.must("archive", DAY, "--to", archive, "--check")
    if not CONTROL:
        first.unlink()
    damage(next((archive / "mended").iterdir()))
    statuses = [show(site, "archive", DAY, "--to", archive, "--check").returncode for _ in range(2)]
    statuses.append(show(site, "verify", DAY, "--store", archive).returncode)
    return any(statuses), f"expected two checks and `verify` to succeed, got the statuses {statuses}"


main(case)
