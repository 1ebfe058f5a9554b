"""What the script that writes a release's stores shares with the tests that open them."""

import shutil

from msgspec.structs import replace

from hypersum.deploy import local, setup
from hypersum.protocol.config import Settings

DAY, NEXT_DAY = "2027-01-04", "2027-01-05"
# `build` records where it read each capture. This spelling names no machine's folders, and still
# leads to the captures from wherever the archive is unpacked and entered.
CAPTURES = "/proc/self/cwd/captures"
# The archive has no key or secret. Its catalog knows only this public token.
NAME, ADMIN_TOKEN = "hypersum-release", "not-a-secret"
FOR_EVER_S = 1e10
SETTINGS = Settings(
    tile_cells=200, keep_captures_s=FOR_EVER_S, keep_versions_s=FOR_EVER_S, publish_after_s=FOR_EVER_S
)


def make_blank_cluster(directory, nodes=1):
    """Leave a stopped cluster, with new ports and keys, but with no catalog or disk yet."""
    config = local.up(directory, nodes, "sqlite", SETTINGS).config
    local.down(directory)
    setup.save(directory, replace(config, name=NAME, admin_token=ADMIN_TOKEN), ADMIN_TOKEN)
    shutil.rmtree(directory / "nodes")
    for path in directory.glob("catalog.sqlite*"):
        path.unlink()
