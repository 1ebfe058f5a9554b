"""Disks and their states, for etcd's cold-start rule."""

from msgspec.structs import replace

from hypersum.etcd.gate import Advert, Progress, Start, cold_start


def at(revision, founding="first", seen=()):
    return Progress(founding, revision, seen)


def waiting(*disks, failed=()):
    return [disk and Advert("waiting", f"nonce {i}", disk, i in failed) for i, disk in enumerate(disks)]


def starters(adverts, waited_s=0):
    asked = [i for i, advert in enumerate(adverts) if advert and advert.state == "waiting"]
    return {i: start for i in asked if isinstance(start := cold_start(i, adverts, waited_s), Start)}


def running(adverts, member):
    return [replace(a, state="running", nonce="") if i == member else a for i, a in enumerate(adverts)]
