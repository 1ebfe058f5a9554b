"""What a command reports is true of the life of the day that it meant."""

import itertools
from unittest.mock import patch

import pytest

from hypersum.client.progress import progress
from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.client.commands import Traffic, run, wait_for
from tests.ops.days import connect

_days = (f"2020-04-{number:02}" for number in itertools.count(1))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(audit_every_s=1)


@pytest.fixture
def client(cluster):
    with connect(cluster) as client:
        yield client


@pytest.fixture
def day(client):
    client.upload("east", "a.pcap", Traffic(day := next(_days)).pcap())
    return day


def lose_captures(cluster, client):
    for path in cluster.directory.glob("**/captures/*"):
        path.unlink()
    wait_for(lambda: client.call(api.GetStatus()).usage[0].lost, "the loss is seen")


def before(client, kind, nth, action):
    """Have something happen just before a client's nth call of a kind."""
    call, counter = client.call, itertools.count(1)

    def interrupted(asked, **options):
        if isinstance(asked, kind) and next(counter) == nth:
            action()
        return call(asked, **options)

    return patch.object(client, "call", interrupted)


def test_readers_of_a_published_day_hear_of_a_withdrawal(client, day):
    client.call(api.SetTap("east", listed=True))
    client.call(api.SignOff("east", day))
    version = client.publish(day).version
    assert client.manifest(day).signed_off == ("east",)
    client.call(api.WithdrawSignOff("east", day))
    for manifest in client.manifest(day), client.manifest(day, version=version):
        assert (manifest.signed_off, manifest.unsigned_taps) == ((), ("east",))


def test_a_rebuild_that_is_called_off_fails(cluster, client, day):
    client.publish(day)
    lose_captures(cluster, client)

    def call_off_and_send_more():
        client.call(api.Salvage(day), busy_s=60)
        client.upload("east", "late.pcap", Traffic(day, seed=1).pcap())
        client.publish(day)

    with (
        before(client, api.GetDay, 1, call_off_and_send_more),
        pytest.raises(HypersumError, match="called off"),
    ):
        client.rebuild(day)


def test_a_publication_of_the_next_life_does_not_answer_for_this_one(client, day):
    def replace_day():
        client.publish(day)
        client.call(api.Delete(day))
        client.upload("east", "b.pcap", Traffic(day, seed=1).pcap())
        client.publish(day)

    with before(client, api.GetDay, 1, replace_day), pytest.raises(HypersumError, match="deleted"):
        client.publish(day)


@pytest.mark.parametrize("nth", [1, 2])
def test_progress_is_of_one_life_of_the_day(client, day, nth):
    def replace_day():
        client.call(api.Delete(day))
        for seed in 1, 2:
            client.upload("east", f"new-{seed}.pcap", Traffic(day, seed=seed).pcap())

    client.publish(day)
    with before(client, api.ListReceipts, nth, replace_day):
        report = progress(client, day)
    assert [(one.file, one.published) for one in report.receipts] == [
        ("new-1.pcap", False),
        ("new-2.pcap", False),
    ]


def test_taps_that_are_added_together_are_waited_for_together(cluster, client, day):
    signed = [f"tap-{number}" for number in range(10)]
    for tap in signed:
        client.call(api.SignOff(tap, day))
    run("tap", "add", *signed, "east", "--store", cluster.client_file)
    status = client.call(api.GetDay(day))
    assert (status.requested, status.version, status.unsigned_taps) == (False, 0, ("east",))
