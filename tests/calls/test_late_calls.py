"""A request that the network held up, or that its sender repeats, arrives after later ones."""

import itertools
import json
import os
import signal
import ssl
import threading
import time
from contextlib import closing, contextmanager, suppress
from http.client import HTTPSConnection
from unittest.mock import patch

import pytest

from hypersum.client import tokens
from hypersum.client.cluster import Cluster
from hypersum.client.net.transport import Transport, Unreachable
from hypersum.errors import Denied, HypersumError
from hypersum.protocol import api, uploads
from hypersum.server import door
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.client.commands import Traffic, wait_for, write
from tests.ops.days import connect, end

_days = (f"2020-03-{number:02}" for number in itertools.count(1))


@pytest.fixture(scope="module")
def client(cluster):
    with connect(cluster) as client:
        yield client


@pytest.fixture
def day(client):
    client.upload("east", "a.pcap", Traffic(day := next(_days)).pcap())
    return day


@contextmanager
def held_up(cluster, kind, instead=Transport.stream):
    """Yield a function that delivers the block's first request of a kind, byte for byte."""
    sent, stream = [], Transport.stream

    def recorded(self, address, path, body, *more):
        if path == kind.route():
            sent.append((self, body))
        return (instead if path == kind.route() else stream)(self, address, path, body, *more)

    def deliver():
        transport, body = sent[0]
        with suppress(HypersumError):
            b"".join(stream(transport, cluster.nodes[1].address, kind.route(), body, 60, lambda: None))

    with patch.object(Transport, "stream", recorded):
        yield deliver


@contextmanager
def first_reply_lost(kind, meanwhile=lambda: None):
    lost, stream, turn = [], Transport.stream, threading.Lock()

    def losing(self, address, path, *more):
        reply = b"".join(stream(self, address, path, *more))
        if path == kind.route():
            with turn:
                if not lost:
                    lost.append(reply)
                    meanwhile()
                    raise Unreachable("reset")
        return iter([reply])

    with patch.object(Transport, "stream", losing):
        yield
    assert lost


def replace_day(client, day):
    client.publish(day)
    client.call(api.Delete(day))
    client.upload("east", "b.pcap", Traffic(day).pcap())


def test_a_late_delete_spares_the_day_that_replaced_its_own(cluster, client, day):
    client.publish(day)
    with held_up(cluster, api.Delete) as deliver:
        client.call(api.Delete(day))
    client.upload("east", "b.pcap", Traffic(day).pcap())
    client.publish(day)
    deliver()
    assert client.call(api.GetDay(day)).published == 1


def test_a_delete_that_was_refused_stays_refused(cluster, client, day):
    with held_up(cluster, api.Delete) as deliver, pytest.raises(HypersumError, match="not yet published"):
        client.call(api.Delete(day))
    client.publish(day)
    deliver()
    assert client.call(api.GetDay(day)).published == 1


@pytest.mark.parametrize("kind", [api.Publish, api.Rebuild])
def test_a_late_request_does_not_publish_the_next_life_of_its_day(cluster, client, day, kind):
    with held_up(cluster, kind) as deliver:
        client.call(kind(day))
    replace_day(client, day)
    deliver()
    status = client.call(api.GetDay(day))
    assert not status.requested and not status.version


@pytest.mark.parametrize("kind", [api.Publish, api.SignOff])
def test_nor_does_one_whose_caller_gave_up_before_any_try_arrived(cluster, client, day, kind):
    def give_up(*_):
        raise HypersumError("interrupted")

    call = api.SignOff("east", day) if kind is api.SignOff else kind(day)
    with held_up(cluster, kind, instead=give_up) as deliver, pytest.raises(HypersumError):
        client.call(call)
    replace_day(client, day)
    deliver()
    status = client.call(api.GetDay(day))
    assert not status.requested and not status.version and not status.signed_off


@pytest.mark.parametrize("order", [1, -1], ids=["sign-off", "withdrawal"])
def test_a_late_sign_off_or_withdrawal_does_not_undo_the_other(cluster, client, day, order):
    first, second = [api.SignOff("east", day), api.WithdrawSignOff("east", day)][::order]
    with held_up(cluster, type(first)) as deliver:
        client.call(first)
    client.call(second)
    deliver()
    assert client.call(api.GetDay(day)).signed_off == (("east",) if order < 0 else ())


def test_a_late_retirement_leaves_a_tap_listed(cluster, client):
    client.call(api.SetTap("west", listed=True))
    with held_up(cluster, api.SetTap) as deliver:
        client.call(api.SetTap("west", listed=False))
    client.call(api.SetTap("west", listed=True))
    deliver()
    assert [tap.listed for tap in client.call(api.ListTaps()) if tap.name == "west"] == [True]


def test_a_late_creation_does_not_revive_a_token(cluster, client):
    with held_up(cluster, api.CreateToken) as deliver:
        secret = tokens.create(client, "ana", "read", None, None)
    client.call(api.RevokeToken("ana"))
    deliver()
    with Cluster(cluster.client_file, token=secret) as ana, pytest.raises(Denied):
        ana.days()


def test_a_late_revocation_spares_the_new_token_of_that_name(cluster, client):
    tokens.create(client, "bo", "read", None, None)
    with held_up(cluster, api.RevokeToken) as deliver:
        client.call(api.RevokeToken("bo"))
    tokens.create(client, "bo", "read", None, None)
    deliver()
    assert "bo" in [token.name for token in client.call(api.ListTokens())]


def test_a_repeat_gets_the_first_outcome(client, day):
    client.publish(day)
    with first_reply_lost(api.Delete):
        assert client.call(api.Delete(day)).captures == 1
    tokens.create(client, "cy", "read", None, None)
    with first_reply_lost(api.RevokeToken):
        client.call(api.RevokeToken("cy"))


def test_a_repeat_gets_it_from_the_next_coordinator_too(start_cluster):
    cluster, day = start_cluster(5), next(_days)
    with connect(cluster) as client:

        def send_again_and_fail_over():
            client.upload("east", "b.pcap", Traffic(day).pcap(100))
            client.publish(day)
            coordinator = client.call(api.GetStatus()).coordinator
            end(*(node for node in cluster.nodes if node.id == coordinator))

        client.upload("east", "a.pcap", Traffic(day).pcap())
        client.publish(day)
        with first_reply_lost(api.Delete, send_again_and_fail_over):
            assert client.call(api.Delete(day)).captures == 1
        assert [info.packets for info in client.days()] == [100]


@pytest.mark.parametrize("asks", [True, False], ids=["published on request", "published unasked"])
def test_a_delete_that_was_given_up_spares_a_file_that_came_since(cluster, client, day, asks):
    def give_up(*_):
        raise HypersumError("interrupted")

    client.publish(day)
    with held_up(cluster, api.Delete, instead=give_up) as deliver, pytest.raises(HypersumError):
        client.call(api.Delete(day))
    client.upload("east", "late.pcap", Traffic(day, seed=1).pcap())
    wait_for(
        lambda: (client.publish(day) if asks else client.call(api.GetDay(day))).published == 2, "version 2"
    )
    deliver()
    assert client.call(api.GetDay(day)).published == 2


@contextmanager
def overtaken(kind, meanwhile):
    """Something happens between a call's first stamp and its first try."""
    stream, tries, turn = Transport.stream, itertools.count(), threading.Lock()

    def slow(self, address, path, *more):
        if path == kind.route():
            with turn:  # The client soon tries another node too.
                if not next(tries):
                    meanwhile()
        return stream(self, address, path, *more)

    with patch.object(Transport, "stream", slow):
        yield


@pytest.mark.parametrize("kind", [api.Rebuild, api.SignOff])
def test_a_caller_that_is_still_there_does_not_go_on_with_the_next_life_of_its_day(client, day, kind):
    with overtaken(kind, lambda: replace_day(client, day)), pytest.raises(HypersumError, match="deleted"):
        client.call(api.SignOff("east", day) if kind is api.SignOff else kind(day))
    status = client.call(api.GetDay(day))
    assert not status.requested and not status.version and not status.signed_off


def test_a_repeated_delete_whose_outcome_is_forgotten_spares_the_next_life(client, day):
    """As after a restore, which keeps the deletion but not the record of the call."""
    client.publish(day)
    first = api.Delete(day).stamped(client.call(api.GetStamp()))
    client.call(api.Delete(day))
    client.upload("east", "b.pcap", Traffic(day).pcap())
    client.publish(day)
    client.call(first)
    assert client.call(api.GetDay(day)).published == 1


def test_a_send_does_not_sign_off_a_day_that_was_deleted_after_its_first_file(client, day, tmp_path):
    def on_file(_):
        replace_day(client, day)

    sender = Sender(client, tap="east", on_file=on_file)
    with pytest.raises(HypersumError, match="deleted"):
        send(sender, [write(tmp_path / "c.pcap", Traffic(day, seed=2).pcap())], done=[day])
    assert not client.call(api.GetDay(day)).signed_off


def test_a_plain_request_that_waited_in_a_paused_node_does_nothing(start_cluster):
    """Its sender may have given up long ago, behind a link that has lost the news of that."""
    cluster, day = start_cluster(4), next(_days)
    data, node = Traffic(day).pcap(), cluster.nodes[3]
    requests = [
        ("POST", "/v1/sign-off", json.dumps({"tap": "west", "day": day}).encode()),
        ("PUT", "/v1/captures/east/a.pcap", data),
        ("PUT", uploads.PutFile("east", "a.pcap", len(data), None).path("/v1"), data),
    ]
    with connect(cluster) as client:
        client.upload("east", "a.pcap", data)
        client.publish(day)
        links = [connected(cluster, node) for _ in requests]
        os.killpg(node.pid, signal.SIGSTOP)
        try:
            paused_s = time.monotonic()
            for link, request in zip(links, requests, strict=True):
                link.request(*request, {"Authorization": f"Bearer {client.config.token}"})
            client.call(api.Delete(day), busy_s=60)
            wait_for(lambda: time.monotonic() > paused_s + door.PAUSE_S + 1, "a pause")
        finally:
            os.killpg(node.pid, signal.SIGCONT)
        for link in links:
            with closing(link):
                assert link.getresponse().status == 503
        status = client.call(api.GetDay(day))
        assert not status.receipts and not status.signed_off


def connected(cluster, node):
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    (link := HTTPSConnection(node.address, context=context, timeout=60)).connect()
    return link
