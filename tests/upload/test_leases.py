"""Which uploads the coordinator spares, and for how long."""

from types import SimpleNamespace

import pytest

from hypersum.control.state import leases
from hypersum.control.state.leases import Leases
from hypersum.plan import records
from hypersum.protocol.api import SignOff, Upload
from hypersum.protocol.senders import Marks
from hypersum.protocol.uploads import LEASE_S, RESUMABLE_LEASE_S, OpenUpload

SIGN_OFF = SignOff("tap", "2027-01-04")


class Catalog(dict):
    head = SimpleNamespace(commit=7)

    def stage(self, values, deleted=()):
        self.update({key: records.encode(value) for key, value in values.items()})
        for key in deleted:
            del self[key]


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(leases, "monotonic", lambda: clock.now_s)
    return (clock := SimpleNamespace(now_s=0))


def opened(held, nonce=b"a", **fields):
    held.renew(upload := held.begin(request := OpenUpload("tap", (), nonce=nonce, **fields)), request)
    return upload


@pytest.mark.parametrize(("resumable", "term_s"), [(False, LEASE_S), (True, RESUMABLE_LEASE_S)])
def test_a_new_coordinator_gives_each_lease_one_more_term(clock, resumable, term_s):
    upload = opened(Leases(catalog := Catalog(), {}), resumable=resumable)
    clock.now_s += term_s - 1
    successor = Leases(catalog, catalog)
    clock.now_s += term_s - 1
    assert successor.open_ids() == [upload]
    clock.now_s += 2
    assert successor.open_ids() == [] and catalog == {}


def test_inherited_leases_count_as_a_closes_files_until_they_end_or_stay_silent(clock):
    held = Leases(catalog := Catalog(), {})
    first, _ = opened(held), opened(held, b"b")
    successor, clock.now_s = Leases(catalog, catalog), 1
    successor.end(first)
    assert successor.has_large_file and successor.large_ended_s == 1
    clock.now_s = leases.FINDING_S
    assert not successor.has_large_file


def test_a_repeated_call_or_a_late_renewal_leaves_no_lease_behind(clock):
    held = Leases(catalog := Catalog(), {})
    upload = opened(held)
    assert opened(held) == upload
    held.end(upload)
    held.renew(upload, OpenUpload("tap", ()))
    assert held.open_ids() == [] and catalog == {}


def test_an_upload_is_under_way_while_its_sender_asks_or_a_node_works_on_it(clock):
    reported = []
    upload = opened(held := Leases(Catalog(), {}, lambda: reported), day="2027-01-04")
    asked = [("tap", "2027-01-04"), ("tap", "2027-01-05"), ("tap", "2027-01-03"), ("other", "2027-01-04")]
    assert [held.holds_up(SignOff(tap, day)) for tap, day in asked] == [True, True, False, False]
    clock.now_s += leases.UNDER_WAY_S + 1
    reported.append(Upload("another", "tap"))
    assert not held.holds_up(SIGN_OFF)
    reported.append(Upload(upload, "tap"))
    assert held.holds_up(SIGN_OFF)


@pytest.mark.parametrize("life", [None, "renewed", "reported"])
def test_a_new_coordinator_takes_no_abandoned_upload_to_be_under_way(clock, life):
    reported = []
    upload = opened(held := Leases(catalog := Catalog(), {}, lambda: reported))
    clock.now_s += leases.UNDER_WAY_S
    held.save()
    if life == "renewed":
        held.renew(upload, OpenUpload("tap", ()))
    reported += [Upload(upload, "tap")] * (life == "reported")
    held.save()
    successor = Leases(catalog, catalog)
    assert successor.holds_up(SIGN_OFF) == successor.has_large_file == bool(life)
    assert successor.open_ids() == [upload]  # Its blobs are still spared.
    successor.end(upload)
    successor.save()
    assert catalog == {}


@pytest.mark.parametrize("takes_over", [False, True])
def test_a_sign_off_ends_only_the_leases_that_its_own_sender_has_finished_with(clock, takes_over):
    held, own, other = Leases(catalog := Catalog(), {}), Marks(), Marks()
    with own.upload("tap") as first, own.upload("tap") as twin, other.upload("tap") as foreign:
        kept = [opened(held, mark.encode(), sender=mark) for mark in (first, twin, foreign)][2:]
    kept.append(opened(held, b"without a mark"))
    with own.upload("another tap"), own.upload("tap") as running:
        kept.append(opened(held, b"running", sender=running))
        call = SignOff("tap", "2027-01-04", sender=own.sign_off("tap"))
    with own.upload("tap") as later:
        kept.append(opened(held, b"later", sender=later))
    held = Leases(catalog, catalog) if takes_over else held
    assert held.holds_up(call) and held.open_ids() == kept
    held.end(kept[0]), held.end(kept[1])
    assert not held.holds_up(SignOff("tap", "2027-01-04", sender=own.sign_off("tap")))
    assert held.open_ids() == []


def test_the_lease_of_an_earlier_release_is_read(clock):
    catalog = Catalog({f"{leases.LEASES}1-a/": records.encode(("tap", LEASE_S))})
    assert Leases(catalog, catalog).holds_up(SIGN_OFF)


def test_a_small_file_is_in_the_catalog_only_if_it_outlasts_a_heartbeat(clock):
    held, requests = (
        Leases(catalog := Catalog(), {}),
        [OpenUpload("tap", (1,), nonce=n) for n in (b"a", b"b")],
    )
    quick, slow = uploads = list(map(held.begin, requests))
    for upload, request in zip(uploads, requests, strict=True):
        held.renew(upload, request)
    held.end(quick)
    assert catalog == {}
    held.save()
    assert Leases(catalog, catalog).open_ids() == [slow]


def test_leases_that_nobody_renews_make_no_backlog(clock):
    held = Leases(Catalog(), {})
    for number in range(leases.BACKLOG_LEASES):
        assert not held.backlog
        opened(held, nonce=b"%d" % number, resumable=True)
    assert held.backlog
    clock.now_s += LEASE_S
    assert len(held.open_ids()) == leases.BACKLOG_LEASES and not held.backlog


def test_a_new_coordinator_knows_of_a_backlog_before_any_sender_has_reached_it(clock):
    held = Leases(catalog := Catalog(), {})
    for number in range(leases.BACKLOG_LEASES):
        opened(held, nonce=b"%d" % number)
    assert Leases(catalog, catalog).backlog


def test_a_new_coordinator_takes_an_upload_to_be_under_way_until_its_sender_could_have_asked(clock):
    opened(Leases(catalog := Catalog(), {}))
    successor = Leases(catalog, catalog)
    clock.now_s += 5
    assert successor.holds_up(SIGN_OFF)
    clock.now_s += 10
    assert not successor.holds_up(SIGN_OFF)


def test_a_close_of_many_taps_is_no_backlog(clock):
    held = Leases(Catalog(), {})
    for files, is_backlog in (1, False), (4, True):
        for request in (OpenUpload(f"tap{n % 400}", (4,)) for n in range(400 * files)):
            held.renew(held.begin(request), request)
        assert held.backlog == is_backlog
