"""What the console answers, and to whom."""

import secrets
import socket
import ssl
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from hypersum.client.cluster import Cluster
from hypersum.console.calls import PARAMETERS
from hypersum.console.filling import FollowedCluster
from hypersum.console.server import Recent
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.analysis.stores import ARP, pcap, publish
from tests.console.browsing import console
from tests.exports.samples import DAY, hypersum

NAMES = list(PARAMETERS)
CELLS = {("10.1.2.3", "255.0.0.1"): 5, ("10.1.2.4", "255.0.0.1"): 2, ("2001:db8::1", "fe80::1"): 3, ARP: 1}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("day"), {(DAY, 7): CELLS})


@pytest.fixture(scope="module")
def running(store):
    with console(store) as running:
        yield running


def query_for(name, address):
    query = {"day": DAY, "against_day": DAY, "address": address, "either": address}
    query["by"] = "tap" if name == "minutes" else "links"
    return {field: value for field, value in query.items() if field in PARAMETERS[name]}


@pytest.mark.parametrize("name", NAMES)
def test_no_data_without_the_token_even_once_it_is_cached(running, name):
    query = query_for(name, "10.1.2.3")
    assert running.get(name, **query)[0] == 200
    for token in ("", "wrong", running.token[:-1], "é"):
        status, body = running.get(name, token, **query)
        assert (status, list(body)) == (403, ["error"])


def test_it_listens_on_loopback_and_needs_tls_elsewhere(running, store):
    assert running.url.startswith("http://127.0.0.1:")
    done = hypersum("console", "--store", store, "--host", "0.0.0.0", text=True)
    assert done.returncode == 1 and "--certificate" in done.stderr


def test_tls(store, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    with console(store, "--certificate", certificate, "--key", key) as running:
        https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate))
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), https).open(running.url) as page:
            assert page.url.startswith("https://")
            assert "default-src 'self'" in page.headers["Content-Security-Policy"]


def test_a_busy_port_names_the_remedy(store):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        done = hypersum("console", "--store", store, "--port", taken.getsockname()[1], text=True)
    assert done.returncode == 1 and done.stderr.count("\n") == 1 and "--port" in done.stderr


@pytest.mark.parametrize(
    ("window", "cells"),
    [
        ({}, [[2, 63, 7]]),
        ({"rows": "10.1.2.3/24", "columns": "255.0.0.0/28"}, [[0, 1, 5], [1, 1, 2]]),
        ({"rows": "2001:db8::/124", "columns": "0.0.0.0/0"}, [[1, 63, 3]]),
        ({"src": "10.1.2.3 10.1.2.4"}, [[3, 63, 5], [4, 63, 2]]),
        ({"either": "fe80::1"}, [[8, 63, 3]]),
        ({"rows": "10.1.2.0/28", "columns": "255.0.0.0/28"}, [[3, 1, 5], [4, 1, 2]]),
        ({"rows": "10.1.2.3", "columns": "255.0.0.1"}, [[0, 0, 5]]),
        ({"rows": "::/0", "columns": "::/0"}, [[8, 63, 3]]),
        ({"rows": "2001:db8::/124", "columns": "fe80::/124"}, [[1, 1, 3]]),
        ({"exclude": "10.1.2.3"}, [[2, 63, 2]]),
        ({"hour": "8"}, []),
    ],
)
def test_heat_map(running, window, cells):
    assert running.get("heat", day=DAY, **window)[1]["cells"] == cells


@pytest.mark.parametrize(
    ("query", "packets", "cells"),
    [
        ({}, 11, 3),
        ({"src": "10.1.2.0/24 2001:db8::1"}, 10, 3),
        ({"dst": "255.0.0.1", "exclude": "10.1.2.4"}, 5, 1),
        ({"src": "10.0.0.0/8"}, 7, 2),
        ({"src": "9.9.9.9"}, 0, 0),
    ],
)
def test_hourly_series(running, query, packets, cells):
    hours = [(hour["packets"], hour["cells"]) for hour in running.get("hourly", day=DAY, **query)[1]]
    assert hours == [(0, 0)] * 7 + [(packets, cells)] + [(0, 0)] * 16


def test_an_ipv6_filter_that_matches_nothing_still_gets_an_ipv6_map(running):
    found = running.get("heat", day=DAY, src="fd00::/8")[1]
    assert (found["width"], found["cells"]) == (128, [])


def test_a_filtered_overview(running):
    overview = running.get("overview", day=DAY, dst="255.0.0.0/8")[1]
    assert overview["totals"] == {"packets": 7, "cells": 2, "unaddressed": 0}
    assert overview["top"]["fan-in"] == [{"address": "255.0.0.1", "value": 2}]
    assert overview["top"]["links"][0] == {"src": "10.1.2.3", "dst": "255.0.0.1", "value": 5}
    assert running.get("overview", day=DAY, exclude="::/0")[1]["totals"]["packets"] == 8


@pytest.mark.parametrize(
    "query",
    [
        {"day": "soon"},
        {"day": "1999-01-01"},
        {"version": "9"},
        {"version": "9" * 5000},
        {"version": "²"},
        {"hour": "24"},
        {"rows": "::/8", "columns": "10.0.0.0/8"},
        {"rows": "10.0.0.0/33"},
        {"snapshot": "gone"},
    ],
)
def test_bad_input_gets_a_message(running, query):
    status, body = running.get("heat", **{"day": DAY} | query)
    assert status in (400, 404) and body["error"]


def test_a_list_file_is_never_read(running, tmp_path):
    (tmp_path / "list").write_text("10.1.2.3\n")
    status, body = running.get("overview", day=DAY, src=f"@{tmp_path}/list")
    assert status == 400 and "10.1.2.3" not in body["error"]


def test_one_computation_serves_everyone_and_a_failure_is_not_kept():
    recent, made = Recent(2), []
    with pytest.raises(ZeroDivisionError):
        recent.get("a", lambda: 1 / 0)
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda _: recent.get("a", lambda: made.append(1) or 7), range(50))) == {7}
    assert made == [1]
    for key in "bc":
        recent.get(key, int)
    assert recent.get("a", int) == 0


def test_the_follower_sees_new_receipts_and_a_day_begun_anew(cluster):
    day = "2020-02-02"
    with FollowedCluster(cluster.client_file) as follower:
        for names in ("ab", "c", "def"):
            for name in names:
                follower.upload("tap", name, pcap([(start_s(day) + ord(name), "10.0.0.1", "10.0.0.2", 1)]))
                if name not in "de":
                    seen = "".join(receipt.name for receipt in follower.receipts(day))
                    assert seen == names[: names.index(name) + 1]
            follower.publish(day)
            follower.call(api.Delete(day))


def test_a_cluster_s_tokens_roles_and_revocations_apply(cluster):
    tokens = {role: secrets.token_hex(16) for role in ("read", "tap")}
    with Cluster(cluster.client_file) as admin, console(cluster.client_file) as running:
        for role, secret in tokens.items():
            admin.call(api.CreateToken(role, secret, role))
        admin.upload("north", "a.pcap", pcap([(start_s(DAY), "10.0.0.1", "10.0.0.2", 3)]))
        admin.publish(DAY)
        assert running.get("host", tokens["read"], **query_for("host", "10.0.0.1"))[1]["total"]["sent"] == 3
        filling = running.get("filling", tokens["read"], **query_for("filling", "10.0.0.1"))[1]
        assert filling["totals"]["included"] == {"files": 1, "windows": 1, "packets": 3}
        assert [node["state"] for node in filling["nodes"]] == ["in"] * 3
        assert {running.get(name, tokens["read"], **query_for(name, "10.0.0.1"))[0] for name in NAMES} == {
            200
        }

        admin.call(api.RevokeToken("read"))
        for token in (*tokens.values(), "wrong"):
            assert {running.get(name, token, **query_for(name, "10.0.0.1"))[0] for name in NAMES} == {403}

        # A page keeps its snapshot while the day moves on.
        pinned = running.get("pin", day=DAY, version="so-far")[1]["snapshot"]
        admin.upload("north", "b.pcap", pcap([(start_s(DAY) + 9, "10.0.0.1", "10.0.0.2", 4)]))
        admin.publish(DAY)
        assert (
            running.get("host", version="so-far", snapshot=pinned, **query_for("host", "10.0.0.1"))[1][
                "total"
            ]["sent"]
            == 3
        )
        assert running.get("host", version="so-far", **query_for("host", "10.0.0.1"))[1]["total"]["sent"] == 7
