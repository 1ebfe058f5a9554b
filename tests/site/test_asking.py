"""Any node answers a question in JSON, logs it, and keeps it from harming the node."""

import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
from collections import Counter
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import pytest
import yaml

from hypersum.cli import answering
from hypersum.client.cluster import Cluster
from hypersum.client.net import hedged_call
from hypersum.client.net.threads import meanwhile
from hypersum.deploy.setup import DASHBOARDS
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from hypersum.protocol import api, asking
from tests.capture import wire
from tests.client.commands import run, wait_for
from tests.ops.days import connect
from tests.site.programs import needs
from tests.support.capture.columns import TCP, seen_in, traffic
from tests.support.ops.routes import ask

DAY, ASKER, READER = "2026-04-04", "a" * 32, "r" * 32
TAPS = {tap: traffic(900, seed, start_s(DAY) + 3500) for seed, tap in enumerate(("east", "west"))}
SEEN = [(tap, one) for tap, packets in TAPS.items() for one in seen_in(packets)]
HOST = next(one.src for _, one in SEEN if "." in one.src)


@pytest.fixture(scope="module")
def site(cluster):
    with connect(cluster) as client:
        for tap, packets in TAPS.items():
            client.upload(tap, "file", wire.pcap(packets))
        client.publish(DAY)
        client.call(api.CreateToken("wallboard", ASKER, "ask"))
        client.call(api.CreateToken("ana", READER, "read"))
    run("stats", DAY, "--bytes", "--store", cluster.client_file)
    return cluster


def put(site, question, token=ASKER, node=1):
    body = question if isinstance(question, bytes) else json.dumps({"days": DAY} | question).encode()
    status, text = ask(site, site.nodes[node], "POST /v1/ask", token, body)
    return status, json.loads(text)


@pytest.mark.parametrize(
    ("question", "words"),
    [
        (
            {"by": "dst-bytes", "n": 3, "src": [HOST, "::/0"]},
            f"top {DAY} --by dst-bytes -n 3 --src {HOST},::/0",
        ),
        ({"address": HOST, "bytes": True, "tap": None}, f"host {HOST} {DAY} --bytes"),
        ({"hour": 1, "by_tap": True, "opens": False}, f"query {DAY} --hour 1 --by-tap"),
        ({}, f"hunt {DAY}"),
    ],
    ids=lambda one: one.split()[0] if isinstance(one, str) else "",
)
def test_a_node_answers_as_the_command_does_and_logs_who_asked(site, question, words):
    question = {"days": DAY, "question": words.split()[0]} | question
    done = run(
        *words.split(), "--json", code=None, env=os.environ | {"HYPERSUM_STORE": str(site.client_file)}
    )
    status, reply = put(site, question)
    assert (status, reply["answer"]) == (200, json.loads(done.out))
    assert "may be incomplete" in reply["notes"][0]

    def logged():
        lines = site.nodes[1].log.read_text().split("\n")[:-1]
        return [one for one in map(json.loads, lines) if one.get("question") == question]

    assert [(one["token"], one["status"]) for one in wait_for(logged, "its line")] == [("wallboard", 200)]


@pytest.mark.parametrize(
    ("question", "complaint"),
    [
        ({"question": "delete"}, "must be one of"),
        ({"question": "top"}, "needs the field 'days'"),
        ({"question": "top", "days": DAY, "scr": HOST}, "no field 'scr': it takes by, count"),
        ({"question": "top", "days": DAY, "labels": "names.csv"}, "no field 'labels'"),
        ({"question": "top", "days": DAY, "store": "other"}, "no field 'store'"),
        ({"question": "top", "days": DAY, "src": f"{HOST},@list"}, "reads no @FILE"),
        ({"question": "top", "days": DAY, "src": []}, "a list of at least one"),
        ({"question": "top", "days": DAY, "src": ""}, "isn't empty"),
        ({"question": "top", "days": DAY, "n": [1]}, "whole number"),
        ({"question": "top", "days": DAY, "so_far": "no"}, "true or false"),
        ({"question": "top", "days": DAY, "by": "size"}, "'size' is not one of"),
        ({"question": "top", "days": "--help"}, "--help"),
        ({"question": "rates", "from": "2026-01-01"}, "both --from and --to"),
        ({"question": "rates", "from": "noon", "to": "night"}, "ISO times"),
    ],
)
def test_a_mistaken_question_is_refused_with_the_cause(monkeypatch, tmp_path, question, complaint):
    monkeypatch.setenv("HYPERSUM_STORE", str(tmp_path))
    with pytest.raises(HypersumError, match=complaint):
        answering.answer(json.dumps(question).encode())


def test_a_filter_that_is_given_twice_is_refused_and_not_dropped(site):
    text = f'{{"question": "stats", "days": "{DAY}", "src": "{HOST}", "src": "192.0.2.1"}}'
    status, reply = put(site, text.encode())
    assert status == 400 and "'src' is given twice" in reply["error"]
    assert "'src' is given twice" in run("ask", text, "--store", site.client_file, code=1).err


def test_every_field_belongs_to_a_question_and_is_in_the_manual():
    text = (Path(__file__).parents[2] / "docs/asking.md").read_text()
    taken = {name for one in answering.QUESTIONS for name in answering.fields_of(answering.command_of(one))}
    assert taken == answering.FIELDS
    assert [name for name in (*taken, *answering.QUESTIONS) if f"`{name}`" not in text] == []


def test_an_answer_past_the_limit_is_refused(site, monkeypatch):
    monkeypatch.setenv("HYPERSUM_STORE", str(site.client_file))
    monkeypatch.setattr(answering, "ANSWER_BYTES", 1000)
    with pytest.raises(HypersumError, match="the answer is over"):
        answering.answer(json.dumps({"question": "query", "days": DAY, "by_service": True}).encode())


def test_failures_have_their_own_statuses(site):
    assert [put(site, body)[0] for body in (b"{", b"[]")] == [400, 400]
    assert put(site, {"question": "top", "days": "2026-04-05"})[0] == 404


def test_the_role_ask_reads_no_captures(site, tmp_path):
    by_port = {"question": "drill", "by": "sport"}
    for question in by_port, {"question": "stats", "window": 128}:
        status, reply = put(site, question)
        assert status == 403 and "reads captures" in reply["error"]
    assert sum(row["packets"] for row in put(site, by_port, READER)[1]["answer"]) == len(SEEN)
    status, reply = put(site, {"question": "drill", "by": "tap"})  # The table has this too.
    assert [row["packets"] for row in reply["answer"]] == [900, 900]
    run(
        "token", "create", "guest", "--role", "ask", "--out", tmp_path / "g.toml", "--store", site.client_file
    )
    assert "`hypersum ask`" in run("top", DAY, "--store", tmp_path / "g.toml", code=1).err
    assert DAY in run("ask", '{"question": "days"}', "--store", tmp_path / "g.toml").out


def questions_of(node):
    """Return the ids of the processes in which a node is answering."""
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if asking.PROGRAM.encode() in path.read_bytes() and os.getpgid(int(path.parent.name)) == node.pid:
                found.append(int(path.parent.name))
    return found


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


def test_a_question_is_confined_and_ends_with_its_caller(site):
    context, node = ssl.create_default_context(cafile=site.directory / "ca.pem"), site.nodes[0]

    def try_to_hold():
        """Return a question's link and its stopped process, unless it was answered first."""
        link = http.client.HTTPSConnection(node.address, context=context)
        body = json.dumps({"question": "top", "days": DAY})
        link.request("POST", asking.ROUTE, body, {"Authorization": f"Bearer {ASKER}"})
        reply = meanwhile(lambda: link.getresponse().status)
        wait_for(lambda: reply.done() or questions_of(node), "its process")
        for pid in questions_of(node):
            with suppress(OSError):
                os.kill(pid, signal.SIGSTOP)
                state = partial(state_of, pid)
                if wait_for(lambda state=state: state() in "TZ" and state(), "its stop") == "T":
                    return link, pid, reply
        reply.result()
        return link.close()

    link, pid, reply = wait_for(try_to_hold, "a held question")
    limits = Path(f"/proc/{pid}/limits")
    wait_for(lambda: f" {asking.MEMORY_BYTES} " in limits.read_text(), "its limit")
    assert os.getpriority(os.PRIO_PROCESS, pid) == min(19, os.getpriority(os.PRIO_PROCESS, node.pid) + 10)
    socket.socket.shutdown(link.sock, socket.SHUT_RDWR)
    assert reply.exception()
    link.close()
    wait_for(lambda: not questions_of(node), "its end")

    link, pid, reply = wait_for(try_to_hold, "a held question")
    with closing(link):
        os.kill(pid, signal.SIGKILL)
        assert reply.result() == 503
    assert put(site, {"question": "top"}, node=0)[0] == 200


def test_a_client_counts_an_open_connection_as_a_sign_of_life(site, monkeypatch):
    """Otherwise it would give up on each question that takes longer than its patience."""

    def slow(address, path, body, timeout_s, on_connect):
        on_connect()
        wait_for(lambda: signs.count("working") > 1, "signs of life")
        yield b"answer"

    signs = []
    monkeypatch.setattr(hedged_call.Race, "run", lambda race, *_, **__: race._ask("a node", signs.append))
    with Cluster(site.client_file) as client:
        monkeypatch.setattr(client._transport, "stream", slow)
        assert client.ask({}) == b"answer"


def expected_rates(step_s, keeps, by_tap):
    sums = Counter(), Counter()
    for tap, one in (pair for pair in SEEN if keeps(*pair)):
        time = f"{datetime.fromtimestamp(one.second // step_s * step_s, UTC):%FT%TZ}"
        for own, value in zip(sums, (1, 8 * one.values.bytes), strict=True):
            own[time, tap if by_tap else None] += value
    return {key: (sums[0][key] / step_s, sums[1][key] / step_s) for key in sums[0]}


@pytest.mark.parametrize(("each", "step_s"), [("hour", 3600), ("minute", 60)])
@pytest.mark.parametrize(
    ("selection", "keeps"),
    [
        ({"by_tap": True}, lambda *_: True),
        ({"dst": HOST, "tap": "west"}, lambda tap, one: (tap, one.dst) == ("west", HOST)),
        ({"src": HOST}, lambda _, one: one.src == HOST),
        ({"proto": "tcp", "port": 445}, lambda _, one: one.protocol == TCP and 445 in one.ports),
        ({"service": "tcp/445"}, lambda _, one: one.protocol == TCP and 445 in one.service[1:]),
    ],
    ids=["taps", "dst", "src", "port", "service"],
)
def test_rates_are_exact_for_any_selection(site, each, step_s, selection, keeps):
    status, reply = put(site, {"question": "rates", "each": each} | selection, READER)
    if "service" in selection and each == "minute":  # Its port at either end would count other packets too.
        assert status == 400 and "use --proto and --port" in reply["error"]
        return
    rows = reply["answer"]
    assert len(rows) == 86400 // step_s * (1 + ("by_tap" in selection))
    got = {(r["time"], r.get("tap")): (r["packets_per_s"], r["bits_per_s"]) for r in rows if r["packets"]}
    assert got == expected_rates(step_s, keeps, "by_tap" in selection) != {}


def targets_of(name):
    dashboard = json.loads((DASHBOARDS / f"{name}.json").read_text())
    return [target for panel in dashboard["panels"] for target in panel["targets"]], dashboard["templating"]


def test_each_panel_of_traffic_gets_its_columns_from_a_node(site):
    targets, variables = targets_of("traffic")
    values = {"__from:date:iso": f"{DAY}T00:58:30.250Z", "__to:date:iso": "2026-04-05T00:10:00.000Z"}
    values |= {"each": "minute", "selection:raw": variables["list"][-1]["current"]["value"]}
    for target in targets:
        body = target["url_options"]["data"]
        for name, value in values.items():
            body = body.replace(f"${{{name}}}", value)
        status, reply = put(site, body.encode())
        assert (status, target["url"]) == (200, asking.ROUTE) and "2026-04-05 is left out" in str(
            reply["notes"]
        )
        first, last = reply["answer"][0], reply["answer"][-1]
        assert (first["time"], last["time"]) == (f"{DAY}T00:58:00Z", f"{DAY}T23:59:00Z")
        assert {column["selector"] for column in target["columns"]} <= {*first, "note"}


@needs("promtool")
def test_each_panel_of_health_is_sound_promql(tmp_path):
    rules = [{"record": f"panel{at}", "expr": one["expr"]} for at, one in enumerate(targets_of("health")[0])]
    (path := tmp_path / "rules.yml").write_text(yaml.safe_dump({"groups": [{"name": "a", "rules": rules}]}))
    assert "13 rules found" in subprocess.check_output(["promtool", "check", "rules", path], text=True)
