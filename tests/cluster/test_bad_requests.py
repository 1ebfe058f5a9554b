"""Mistakes in hand-written HTTP requests are refused, and change nothing."""

import json
import shutil
import subprocess

import msgspec
import pytest

from hypersum.control import coordinator
from hypersum.protocol import api
from tests.capture import forms
from tests.client.commands import Traffic, write
from tests.cluster.plain import reply_to, settled
from tests.ops.days import connect

DAY = "2027-01-04"


@pytest.fixture(scope="module")
def client(cluster):
    with connect(cluster) as client:
        client.upload("east", "a.pcap", Traffic(DAY).pcap())
        client.publish(DAY)
        yield client


@pytest.fixture
def ask(cluster, client):
    def ask(path, body=None):
        status, reply = reply_to(
            cluster, "GET" if body is None else "POST", path, body and json.dumps(body), 1
        )
        return status, reply.decode(errors="replace")

    return ask


def test_a_repeated_delete_without_a_stamp_takes_no_newer_data(ask, client):
    def publish():
        client.upload("east", "a.pcap", Traffic(day).pcap())
        client.publish(day)

    call = {"day": (day := "2020-02-02")}
    publish()
    assert ask("/v1/delete", call)[0] == 200
    publish()
    status, error = ask("/v1/delete", call)
    assert status == 400 and "get-stamp" in error and client.call(api.GetDay(day)).published
    assert ask("/v1/delete", call | {"dry_run": True})[0] == 200
    stamp = json.loads(ask("/v1/get-stamp", {"in_halt": api.GetStamp().in_halt})[1])
    assert ask("/v1/delete", call | {"stamp": stamp})[0] == 200 and not client.call(api.GetDay(day)).receipts


def test_a_misspelt_field_deletes_nothing_and_grants_nothing(ask, client):
    status, error = ask("/v1/delete", {"day": DAY, "dry-run": True})
    assert status == 400 and "dry-run" in error and "dry_run" in error
    assert ask("/v1/delete?dry_run=true", {"day": DAY})[0] == 400
    assert (
        ask("/v1/create-token", {"name": "t", "secret": "s" * 32, "grants": "tap", "tap_name": "east"})[0]
        == 400
    )
    assert [day.packets for day in client.days()] == [300]
    assert "t" not in [token.name for token in client.call(api.ListTokens())]


def test_every_call_refuses_an_unknown_field_at_any_depth(ask):
    values = {
        "day": DAY,
        "tap": "east",
        "listed": True,
        "name": "t",
        "secret": "s" * 32,
        "grants": "read",
        "node": "x",
        "ids": ["x"],
        "held_by": "x",
        "days": [DAY],
        "key": "a",
    }
    values |= dict.fromkeys(["size", "leaf_bytes", "end"], 1) | dict.fromkeys(["head", "start", "census"], "")
    snapshot = dict.fromkeys(["version", "cutoff", "packets", "committed_s"], 1)
    snapshot["manifest"] = [["x", [], 0, 0], ""]
    version = {"day": DAY, "life": "0-0", "snapshot": snapshot, "doubtful": False, "silences": {}}
    values |= {"version": version, "entry": "x", "host": "x", "taps": [], "place": "x", "ended": True}
    values |= {
        "last_version": 0,
        "off_site": "",
        "home": {"id": "x", "place": "x"},
        "manifest": "",
        "archive": "x",
        "files": [],
        "done": "thin",
        "ledger": "x",
        "id": "x",
        "number": 0,
        "part": {"puts": {}},
    }
    calls = {kind for kind in coordinator.CALLS if kind in api.CALLS} | {
        api.Reserve,
        api.GetRoster,
    }
    for kind in calls:
        needed = {field.name: values[field.name] for field in msgspec.structs.fields(kind) if field.required}
        status, error = ask(kind.route(), needed | {"typo": 1})
        assert status == 400 and "$.typo" in error, kind
    status, error = ask("/v1/get-day", {"day": DAY, "goal": {"cutoff": 1, "version": 1, "typo": 1}})
    assert status == 400 and "$.goal.typo" in error


@pytest.mark.parametrize("number", [2**64, 10**40, -(2**63) - 1])
def test_an_integer_beyond_64_bits_is_the_callers_mistake(ask, client, number):
    for path, body in {
        "find-manifest": {"day": DAY, "version": number},
        "list-receipts": {"day": DAY, "start": number},
        "get-day": {"day": DAY, "goal": {"cutoff": number, "version": 1}},
        "restore": {"without": number},
    }.items():
        assert ask(f"/v1/{path}", body)[0] == 400, path
    blob = client.call(api.FindManifest(DAY)).ref.blob
    for query in (
        f"offset={number}&size=1",
        f"offset=0&size={number}",
        f"offset=0&size={number}&lo=00&hi=ff",
    ):
        assert ask(f"/v1/blobs/{blob}?{query}")[0] in (400, 404), query


def test_the_largest_integer_is_an_ordinary_one(ask):
    assert ask("/v1/find-manifest", {"day": DAY, "version": 2**64 - 1})[0] == 404
    assert ask("/v1/list-receipts", {"day": DAY, "start": 2**64 - 1}) == (200, "[]")


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
@pytest.mark.parametrize("form", ["plain", *forms.COMPRESSORS])
def test_a_capture_that_curl_has_stripped_is_refused(cluster, client, tmp_path, form):
    def curl(options):
        words = ["curl", "-sS", "--noproxy", "*", "--cacert", cluster.directory / "ca.pem", "-X", "PUT"]
        words += [
            "--oauth2-bearer",
            client.config.token,
            f"https://{cluster.nodes[0].address}/v1/captures/west/a",
        ]
        reply = json.loads(subprocess.run([*words, *options], capture_output=True, timeout=60).stdout)
        return reply.get("status"), reply

    def put(*options):
        return settled(lambda: curl(options))[1]

    for size in (3, 500):
        data = forms.COMPRESSORS.get(form, bytes)(Traffic("2027-01-02", size, seed=size).pcap())
        file = f"@{write(tmp_path / 'a', data)}"
        for options in (["-d", file], ["-d", file, "-H", "Content-Type: application/octet-stream"]):
            reply = put(*options)
            assert reply.get("status") == 422 and "curl -T" in reply["error"], reply
        assert put("--data-binary", file)["packets"] == size
