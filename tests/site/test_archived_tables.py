"""An archive has a day's whole table, takes a thinned one as a new entry, and gives it back."""

import re

from hypersum.archive.reading import Archive
from hypersum.protocol import api
from tests.capture import wire
from tests.client.commands import wait_for
from tests.site.archives import Site, is_sound
from tests.support.capture.columns import START_S, TCP, packet, traffic
from tests.support.rounds.stored_table import busy_only, table_in, table_of

DAY, OLD_S = "2026-01-05", START_S - 365 * 86400
BUSY = [packet(OLD_S * 10**6 + n * 10**5, ("10.9.9.9", "10.8.8.8"), TCP, (5000, 80)) for n in range(10_000)]
TAPS = {"west": traffic(600, 0, OLD_S + 3500), "east": traffic(400, 1, OLD_S + 7000), "busy": BUSY}


def archived(place):
    def read(ref):
        return archive.stretch(ref.blob, ref.offset, ref.size)

    assert is_sound(place, DAY)
    return table_in((archive := Archive(place)).manifest(DAY).table.root, read)


def keep_no_captures(folder):
    text = (path := folder / "cluster.toml").read_text()
    text = re.sub(r"(?m)^keep_captures_s = .*\n", "", text)
    path.write_text(text.replace("[settings]\n", "[settings]\nkeep_captures_s = 0\n"))


def test_a_table_goes_into_an_archive_and_comes_back_before_and_after_its_thinning(start_cluster, tmp_path):
    site, place, (rows, minutes) = Site(start_cluster), tmp_path / "archive", table_of(TAPS, OLD_S)
    for tap, packets in TAPS.items():
        site.client.upload(tap, "file", wire.pcap(packets))
    site.publish(DAY)
    site.archive(DAY, place)
    assert archived(place) == (rows, minutes)

    site.restart(keep_no_captures)
    wait_for(lambda: site.call(api.ListVersions())[0].may_expire, "the captures' expiry")
    assert site.archive(DAY, place, expire_here=True).expired
    assert archived(place) == (rows, (kept := busy_only(minutes, 10_000)))
    assert {key.dst for key in kept} == {None, "10.8.8.8"}

    site.take_back(DAY, place)
    site.client.upload("north", "late", wire.pcap(late := traffic(50, 2, OLD_S + 9000)))
    site.publish(DAY)
    site.archive(DAY, place)
    assert archived(place)[0] == table_of(TAPS | {"north": late}, OLD_S)[0]
