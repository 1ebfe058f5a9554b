"""Finding and losing the blobs of an archive."""

from hypersum.analysis.query.verify import verify
from hypersum.plan.pages import tiles_of
from hypersum.protocol import api
from tests.client.commands import wait_for
from tests.site.archives import view


def tile_blobs(site, day):
    lists = map(site.client.part, site.client.manifest(day).tile_lists())
    return {ref.blob for data in lists for tile in tiles_of(data) for ref in tile.refs}


def lose(site, day, blobs):
    assert blobs
    site.restart(lambda folder: [path.unlink() for blob in blobs for path in folder.rglob(blob)])
    wait_for(lambda: any(one.is_lost for one in site.call(api.ListVersions()) if one.day == day), "the loss")


def bytes_in(place, day):
    report = verify(view(place, day), day)
    return report.ok and report.bytes
