"""How the lives of one day are related. A *branch*, such as `LIFE.1`, begins when a site has gone back."""

from hypersum.archive.entries import Entry, cluster_of, trunk_of
from hypersum.archive.reading import Archive


def branches_beside(archive: Archive, life: str, entries: list[Entry]) -> set[str]:
    """Return a life's other branches, and all that have gone on from those."""
    return _with_heirs(archive, [one for one in _family(life, entries) if one.life != life], entries)


def own_lives(archive: Archive, life: str, entries: list[Entry]) -> set[str]:
    """Return a cluster's present life with its branches, and its later ones, from which it has gone back."""
    found = _with_heirs(archive, _family(life, entries), entries)
    return {one for one in found if cluster_of(one) == cluster_of(life)}


def _family(life: str, entries: list[Entry]) -> list[Entry]:
    return list({e.life: e for e in entries if trunk_of(e.life) == trunk_of(life)}.values())


def _with_heirs(archive: Archive, starts: list[Entry], entries: list[Entry]) -> set[str]:
    heirs = (archive.lives_after(one._replace(version=0), entries) for one in starts)
    return {one.life for one in starts}.union(*heirs)
