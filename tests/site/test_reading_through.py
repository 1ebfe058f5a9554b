"""A cluster answers for its expired days from the home archive, which one policy thins and empties."""

import json
import re
import shutil
from contextlib import suppress
from itertools import count
from unittest.mock import patch

import pytest

from hypersum.archive.choosing import choose, withdraw
from hypersum.archive.objects import ArchiveFailure, FolderObjects
from hypersum.archive.reading import Archive, mapped
from hypersum.errors import HypersumError, NotFound, Refused
from hypersum.periods import start_s
from hypersum.plan.archived import archived_manifest, archived_part
from hypersum.plan.manifest import BandPage, Manifest, Part, Period, ReceiptList
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.capture import wire
from tests.client.commands import cells_of, run
from tests.site.archives import Site, is_sound
from tests.support.capture.columns import traffic

DAYS = "2026-03-01", "2026-03-02", "2026-03-03"
RANGE, EVERYBODY = f"{DAYS[0]}..{DAYS[-1]}", "0.0.0.0/1"
OF_WHOLE_DAYS = [
    ("query", RANGE, "--by-service", "--by-tap", "--opens"),
    ("top", RANGE, "--by", "dst-bytes", "--tap", "west"),
    ("stats", DAYS[2], "--new-since", "2d"),
]
OF_HOURS = [
    ("seen", RANGE, "--either", EVERYBODY),
    ("query", DAYS[0], "--hour", 8),
    ("minutes", DAYS[0]),
    ("host", "10.0.0.0/8", DAYS[0]),
    ("hunt", DAYS[0]),
]


def ask(site, *words):
    return json.loads(run(*words, "--json", "--store", site.store).out)


def fill(site, days=DAYS):
    for day in days:
        for seed, tap in enumerate(("west", "east"), 2 * int(day[-2:])):
            packets = traffic(400, seed, start_s(day) + 3500)
            site.client.upload(tap, day, wire.pcap(packets))
            # The same links in later hours, so that thinning has rows to add.
            site.client.upload(tap, f"{day}-2", wire.pcap(traffic(300, seed, start_s(day) + 30_000)))
            site.publish(day)


def files_of(place, day):
    return {path: path.stat().st_size for path in place.rglob("*") if path.is_file() and day in str(path)}


def unarchived_s(site):
    page = site.client.metrics(site.client.config.addresses[0]).decode()
    return float(re.search(r"(?m)^hypersum_unarchived_seconds\{.*\} (.*)", page)[1])


@pytest.mark.slow
def test_expired_days_give_the_same_answers_with_the_analysts_own_token(start_cluster, tmp_path):
    fill(site := Site(start_cluster, 3, tile_cells=200))
    for day in DAYS:
        site.drop_captures(day)
    questions = [*OF_WHOLE_DAYS, *OF_HOURS, ("days",)]
    before = [ask(site, *words) for words in questions]
    site.expire(DAYS[0], home := tmp_path / "home")
    site.archive(DAYS[1], home)
    assert [bool(day.off_site) for day in site.call(api.ListVersions())] == [True, True, False]
    assert [ask(site, *words) for words in questions] == before
    assert is_sound(site.store, DAYS[0])
    assert "no longer kept" in run("drill", DAYS[0], "--by", "sport", "--store", site.store, code=1).err


def test_every_record_that_an_archived_manifest_names_is_archived():
    """Its stored holders have let go of them, and also of a list's amendment."""
    parts = (Part(Ref(f"{DAYS[0]}/{at}", ("node",), 0, 1), b"") for at in count())
    band = BandPage(b"", b"", next(parts), next(parts), 0, (), 0, 0)
    periods = {0: Period(0, 0, 0, page=next(parts)), 1: Period(0, 0, 0, bands=(band,), summary=next(parts))}
    lists = ReceiptList(next(parts), 1), ReceiptList(next(parts), 1, amendment=next(parts))
    manifest = Manifest(DAYS[0], 1, 2, 0, periods, lists, {}, (), {})
    assert archived_manifest(manifest) == mapped(manifest, Part, archived_part)


def test_a_day_that_a_node_cannot_or_must_not_read_is_refused_with_the_cause(start_cluster, tmp_path):
    cells = (site := Site(start_cluster)).send(day := DAYS[0], 1)
    assert unarchived_s(site) > 86400
    site.expire(day, home := tmp_path / "home")
    assert unarchived_s(site) == 0

    site.call(api.SignOff("tap1", day))
    site.call(api.WithdrawSignOff("tap1", day))  # No run has brought this to the archive.
    assert site.client.manifest(day).unsigned_taps == ("tap1",)
    with pytest.raises(NotFound, match="only its last version, 1,"):
        site.client.manifest(day, version=2)
    part = archived_part(site.client.manifest(day).lists[0].part)
    with pytest.raises(HypersumError, match="names no stretch"):
        site.client.read(part.ref.__class__("id/x", part.ref.holders, 0, 1))

    [entry] = withdraw(Archive(home), day)
    site.restart(lambda _: None)
    with pytest.raises(NotFound, match="withdrawn"):
        site.client.manifest(day)
    choose(Archive(f"{home}#{entry.life}"), day)
    assert cells_of(site.store, day) == cells

    shutil.move(home, moved := tmp_path / "moved")
    with pytest.raises(NotFound, match=r"expired into an archive.*no such folder"):
        site.client.manifest(day)
    assert site.client.days() == []
    site.archive(day, moved, expire_here=True)
    assert cells_of(site.store, day) == cells


def run_cut_short(site, home, steps):
    """Return whether a run ended that was to be killed after so many changes to the archive."""
    left = count(steps, -1)

    def dying(change):
        def change_or_die(*arguments):
            if next(left) <= 0:
                raise ArchiveFailure("killed")
            change(*arguments)

        return change_or_die

    changes = {name: dying(getattr(FolderObjects, name)) for name in ("create", "delete")}
    with patch.multiple(FolderObjects, **changes), suppress(ArchiveFailure):
        assert not any(one.error for one in site.outcomes("all", home).values())
        return True
    return False


@pytest.mark.slow
def test_one_policy_thins_and_then_removes_old_days_however_often_it_is_killed(start_cluster, tmp_path):
    site, home, second = Site(start_cluster, tile_cells=200), tmp_path / "home", tmp_path / "second"
    site.send("2026-02-01", 0)
    site.archive("2026-02-01", home, expire_here=True)
    for day in DAYS:
        fill(site, [day])
        site.archive(day, second)
        site.expire(day, home)
    before, seen = [ask(site, *words) for words in OF_WHOLE_DAYS], ask(site, *OF_HOURS[0])
    manifest, whole = ask(site, "manifest", DAYS[0]), [files_of(home, day) for day in DAYS]

    today = site.send_today()
    site.set_policy(keep_hours_days=3)
    site.outcomes("all", second)  # Only the home ages.
    assert files_of(second, DAYS[0]) and not any("thin" in path.name for path in second.rglob("*"))
    for steps in count(1, 7):
        is_done = run_cut_short(site, home, steps)
        assert is_sound(site.store, DAYS[0]) and is_sound(home, DAYS[0])
        if is_done:
            break
    assert steps > 20 and [files_of(home, day) for day in DAYS[1:]] == whole[1:]
    assert sum(files_of(home, DAYS[0]).values()) < 0.8 * sum(whole[0].values())
    assert [ask(site, *words) for words in OF_WHOLE_DAYS] == before
    assert ask(site, *OF_HOURS[0]) == [seen[0] | {"first": DAYS[0]}]
    thinned = ask(site, "manifest", DAYS[0])
    assert thinned["hours"] == manifest["hours"] and {"hours", "minutes"} <= {*thinned["lacks"]}
    for words in OF_HOURS[1:]:
        assert "thinned away" in run(*words, "--store", site.store, code=1).err
    with pytest.raises(HypersumError, match="thinned it"):
        site.take_back(DAYS[0], home)
    assert not any(one.error for one in site.outcomes("all", home, check=True).values())

    site.set_policy(keep_archived_days=2)
    assert any(run_cut_short(site, home, 10) or run_cut_short(site, home, n) for n in count(1, 30))
    assert [files_of(home, day) for day in DAYS] == [{}, {}, whole[2]]
    site.set_policy()  # What has been removed isn't then missed.
    assert not any(one.error for one in site.outcomes("all", home).values())
    assert [one.day for one in site.client.days()] == ["2026-02-01", DAYS[2], today]
    with pytest.raises(NotFound, match="older than `keep_archived_days`"):
        site.client.manifest(DAYS[0])
    with pytest.raises(Refused, match="expired"):
        fill(site, DAYS[:1])
    site.take_back(DAYS[0], second)
    assert ask(site, "manifest", DAYS[0])["lacks"] == []


@pytest.mark.parametrize("setting", ["keep_hours_days", "keep_archived_days"])
def test_a_day_that_another_cluster_has_taken_keeps_what_that_needs(start_cluster, tmp_path, setting):
    cells = (site := Site(start_cluster)).send(day := DAYS[0], 1)
    site.expire(day, home := tmp_path / "home")
    (other := Site(start_cluster)).take_back(day, home)
    other.archive(day, home)
    site.send_today()
    site.set_policy(**{setting: 1})
    outcome = site.archive(day, home)
    assert (outcome.thinned, outcome.removed) == (False, setting == "keep_archived_days")
    assert cells_of(home, day) == cells and is_sound(home, day)


@pytest.mark.parametrize(
    "words",
    [
        "keep_hours_days=9",
        "keep_days=9 keep_archived_days=8",
        "keep_days=1 keep_hours_days=9 keep_archived_days=8",
    ],
)
def test_a_policy_out_of_order_is_refused(words):
    with pytest.raises(HypersumError, match="no greater than"):
        Settings().changed(words.split())
