"""Tiny files that travel together count as they would alone."""

from collections import Counter

import pytest

from hypersum.client.upload.exchange import Exchange
from hypersum.errors import Refused, Unavailable
from hypersum.protocol.uploads import BUNDLE_FILES, SendBundle
from hypersum.tap import sending
from tests.client.commands import Traffic, cells_of, write


@pytest.fixture
def paths_asked(monkeypatch):
    asked, run = list[str](), Exchange.run

    def note(self, method, path, *rest):
        asked.append(path)
        return run(self, method, path, *rest)

    monkeypatch.setattr(Exchange, "run", note)
    return asked


def test_each_file_gets_its_own_receipt_and_copies_from_one_request(nine, client, day, tmp_path, paths_asked):
    traffic = [Traffic(day, seed=seed) for seed in range(BUNDLE_FILES + 2)]
    paths = [write(tmp_path / f"east/{at:02}.pcap", one.pcap()) for at, one in enumerate(traffic)]
    result = sending.send(sending.Sender(client), paths)
    assert paths_asked == [SendBundle.route()] * 2
    assert sorted((ack.file, ack.new_packets) for ack in result.acks) == [(str(path), 300) for path in paths]
    receipts = sorted(client.receipts(day), key=lambda receipt: receipt.name)
    assert [client.capture(receipt).read() for receipt in receipts] == [path.read_bytes() for path in paths]
    for receipt in receipts:
        assert len([*nine.directory.rglob(receipt.stored.stripes[0].shard(0).partition("/")[2])]) == 3
    expected = sum((Counter(one.cells()) for one in traffic), Counter())
    for make in client.publish, client.rebuild:
        make(day)
        assert cells_of(nine.client_file, day) == expected


def test_a_bundle_may_hold_a_copy_a_beginning_and_a_bad_file(nine, client, day, tmp_path):
    whole = Traffic(day).pcap()
    files = {"whole": whole, "copy": whole, "cut": whole[:-1], "bad": Traffic(day, seed=9).corrupt()}
    result = sending.send(
        sending.Sender(client), [write(tmp_path / f"east/{n}.pcap", files[n]) for n in files]
    )
    assert (len(result.acks), sum(ack.new_packets for ack in result.acks)) == (3, 300)
    [failure] = result.failures
    assert isinstance(failure, Refused) and str(failure).startswith(f"{tmp_path}/east/bad.pcap: offset")
    client.publish(day)
    assert cells_of(nine.client_file, day) == Traffic(day).cells()


@pytest.mark.parametrize("arrives", [False, True])
def test_a_bundle_that_gets_no_reply_counts_once(nine, client, day, tmp_path, monkeypatch, arrives):
    def lose(self, method, path, *rest):
        if path != SendBundle.route():
            return run(self, method, path, *rest)
        if arrives:
            run(self, method, path, *rest)
        raise Unavailable("lost")

    run, traffic = Exchange.run, [Traffic(day, seed=seed) for seed in range(3)]
    monkeypatch.setattr(Exchange, "run", lose)
    paths = [write(tmp_path / f"east/{at}.pcap", one.pcap()) for at, one in enumerate(traffic)]
    assert [ack.duplicate for ack in sending.send(sending.Sender(client), paths).acks] == [arrives] * 3
    client.publish(day)
    assert cells_of(nine.client_file, day) == sum((Counter(one.cells()) for one in traffic), Counter())
