"""Who may ask what, on every route that a node has."""

import asyncio
import re
import secrets

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from hypersum.deploy.setup import ALERTS, DASHBOARDS
from hypersum.periods import parse_day
from hypersum.protocol import api
from hypersum.protocol.asking import pass_for
from hypersum.protocol.tokens import limited_form, token_digest
from hypersum.server.node import Node
from hypersum.server.routes import Routes
from tests.client.commands import Traffic, run
from tests.ops.days import connect
from tests.support.ops.routes import ask

TAP = {
    *("PUT /v1/captures/x/x", "PUT /v1/shards/x", "PUT /v1/files/x", "POST /v1/get-stamp"),
    *("POST /v1/ask-for-room", "PUT /v1/trials/x", "POST /v1/check-in"),
    *(f"POST /v1/{name}" for name in ("reserve", "sign-off", "get-roster", "open-upload", "drop-upload")),
    *(f"POST /v1/{name}" for name in ("await-ready", "count-piece", "protect", "end-upload", "send-bundle")),
}
ASK = {"POST /v1/ask", "GET /v1/metrics", "POST /v1/get-roster", "POST /v1/get-stamp"}
READ = ASK | {
    *("GET /v1/blobs/x/x", "GET /v1/whole-blobs/x/x", "POST /v1/list-expired", "POST /v1/list-versions"),
    *(f"POST /v1/{name}" for name in ("get-roster", "get-status", "list-days", "get-day", "find-manifest")),
    "POST /v1/get-roots",
    "POST /v1/get-home",
    "POST /v1/note-run",
    "POST /v1/note-archived",
    "POST /v1/get-stamp",
    *(f"POST /v1/{name}" for name in ("list-receipts", "list-taps", "recount", "captures", "jobs/x")),
    "POST /v1/list-retracted",
}


def create(cluster, role, tap=None):
    secret = secrets.token_hex(32)
    with connect(cluster) as client:
        client.call(api.CreateToken(secret[:8], secret, role, tap))
    return secret


@pytest.fixture
def routes(cluster, tmp_path):
    """Taken from a control node's own table, so that a new route is tested unasked."""

    async def listed():
        node = Node(cluster.config, cluster.directory, tmp_path, api.Member("0", "127.0.0.1:1", "a", 1, True))
        closing = asyncio.create_task(node.peers.watch())
        await asyncio.sleep(0)
        closing.cancel()
        table = Routes(node).application().router.routes()
        return [f"{r.method} {re.sub('{.*?}', 'x', r.resource.canonical)}" for r in table if r.method != "*"]

    return [route for route in asyncio.run(listed()) if route != "GET /ready"]


def test_each_route_admits_exactly_its_roles(cluster, routes):
    def pass_of(token):
        return pass_for(token_digest(token), cluster.config.secret)

    peer = {route for route in routes if " /peer/" in route}
    assert set(routes) - peer > TAP | READ
    assert len(peer) > 10
    for token, allowed in [
        (None, set()),
        ("0" * 64, set()),
        (create(cluster, "tap"), TAP),
        (create(cluster, "read"), READ),
        (asker := create(cluster, "ask"), ASK),
        (pass_of(asker), READ - {"POST /v1/ask", "GET /v1/metrics", "POST /v1/captures", "POST /v1/recount"}),
        (pass_of(cluster.config.admin_token), READ - {"POST /v1/ask", "GET /v1/metrics"}),
        (pass_for(token_digest(asker), "another cluster's secret"), set()),
        (cluster.config.admin_token, set(routes) - peer),
        (limited_form(cluster.config.admin_token), TAP | READ),
        (cluster.config.secret, peer | {"POST /v1/get-status"}),
    ]:
        assert {
            route for route in routes if ask(cluster, cluster.nodes[0], route, token)[0] != 403
        } == allowed
    assert ask(cluster, cluster.nodes[0], "GET /", None)[0] == 403


def test_every_admin_route_is_logged(cluster, routes):
    node = cluster.nodes[2]
    for route in {route for route in routes if " /v1/" in route} - TAP - READ:
        ask(cluster, node, route, cluster.config.admin_token)
        logged = [line for line in node.log.read_text().splitlines() if "admin call" in line]
        assert any(f'"{route.split()[1]}"' in line for line in logged), route


def test_a_bound_token_sends_as_its_own_tap_only(cluster):
    token, node = create(cluster, "tap", tap="north"), cluster.nodes[1]
    assert ask(cluster, node, "PUT /v1/captures/north/x", token)[0] == 422
    assert ask(cluster, node, "PUT /v1/captures/south/x", token)[0] == 403
    assert ask(cluster, node, "POST /v1/sign-off", token, b'{"tap": "south", "day": "2027-01-01"}')[0] == 403


def test_a_token_works_everywhere_once_created_and_nowhere_once_revoked(cluster):
    store = ("--store", cluster.client_file)

    def statuses():
        return {ask(cluster, node, "POST /v1/list-days", token, b"{}")[0] for node in cluster.nodes}

    token = run("token", "create", "analyst", "--role", "read", *store).out.strip()
    assert statuses() == {200}
    assert token not in run("token", "list", *store).out
    run("token", "revoke", "analyst", *store)
    assert statuses() == {403}
    assert "last admin token" in run("token", "revoke", "admin", *store, code=1).err
    for node in cluster.nodes:
        assert not any(
            s in node.log.read_text() for s in (token, cluster.config.secret, cluster.config.admin_token)
        )


def test_the_alert_rules_and_the_dashboard_use_only_metrics_that_are_served(cluster):
    token = create(cluster, "read")
    run("tap", "add", 'a "tap"', "--store", cluster.client_file)
    with connect(cluster) as client:
        client.upload("east", "a", Traffic(day := parse_day("yesterday")).pcap())
        client.publish(day)
    pages = [ask(cluster, node, "GET /v1/metrics", token)[1] for node in cluster.nodes]
    families = [family for page in pages for family in text_string_to_metric_families(page)]
    served = {sample.name for family in families for sample in family.samples}
    (group,) = yaml.safe_load(ALERTS.read_text())["groups"]
    used = {name for rule in group["rules"] for name in re.findall(r"hypersum_\w+", rule["expr"])}
    used |= {*re.findall(r"hypersum_\w+", (DASHBOARDS / "health.json").read_text())}
    assert len(used) > 8
    assert used <= served
