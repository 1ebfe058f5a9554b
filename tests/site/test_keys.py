"""What a worker's files allow at an enrolled site, how a machine is shut out, and tokens that expire."""

import asyncio
import contextlib
import http.client
import json
import shutil
import socket
import ssl
import time
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.archive.reading import Archive
from hypersum.archive.taking_back import take_days_back
from hypersum.client import health
from hypersum.client.cluster import Cluster
from hypersum.client.net.transport import network_errors
from hypersum.control.state.claims import PROVING
from hypersum.control.state.machine import LINEAGE
from hypersum.control.state.tables import token_key
from hypersum.deploy import enrolling
from hypersum.deploy.local_processes import has_ended, stop
from hypersum.errors import Denied, HypersumError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.label import read_label, write_label
from hypersum.node.signing import Signing
from hypersum.node.transport import Peers, Unwelcome, peer_route
from hypersum.plan import records
from hypersum.protocol import api, messages, repairs
from hypersum.protocol.tls import Identity
from hypersum.protocol.tokens import limited_form, new_secret, token_digest
from hypersum.protocol.view import Grant, Tokens, View
from hypersum.protocol.witness import Witness, journal_blob, witness_of
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.journal import Batch
from tests.client.commands import Traffic, cells_of, run, wait_for
from tests.ops.etcd_rig import needs_etcd
from tests.site.machines import Site

pytestmark = needs_etcd
CONTROL, *WORKERS = (f"127.0.0.{number}" for number in range(2, 6))
MAKE_ADMIN = api.CreateToken("intruder", "x" * 32, "admin")
INTRUDER = Grant(api.Token("intruder", "admin", None, 0.0), token_digest("x" * 32))


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with contextlib.closing(Site(tmp_path_factory.mktemp("site"), CONTROL)) as site:
        site.start(CONTROL, "--cores=2")  # Its children pass calls on to its front.
        for host in WORKERS:
            site.start(host)
        site.found()
        yield site


def with_peers(site, context, use):
    async def main():
        peers = Peers("", site.config.secret, context, {})
        watching = asyncio.create_task(peers.watch())
        try:
            return await use(peers)
        finally:
            watching.cancel()

    return asyncio.run(main())


def as_worker(site, to, call):
    return with_peers(site, site.identity(WORKERS[0]).peer_context, lambda p: p.call(site.address(to), call))


def heartbeat(site, signer):
    view = View.decode(as_worker(site, WORKERS[1], messages.GetView()))
    via = site.address(WORKERS[1])
    beat = messages.Heartbeat("", Witness(view.term_id, 1), view.number, via, view.pack(), False)
    return view, (signing := Signing(site.identity(signer))), signing.heartbeat(beat, view)


def test_a_workers_files_open_no_admin_call(site):
    control, body = site.address(CONTROL), records.encode(MAKE_ADMIN)
    own = next(m for m in site.client.call(api.GetRoster()).members if m.machine == WORKERS[0])
    for call in (
        replace(MAKE_ADMIN, grant=token_digest(site.client.config.token)),
        api.Backup(),
        messages.FoundCatalog(),
        messages.PassOn(control, peer_route(api.CreateToken), body),
        messages.PassOn(f"{CONTROL}:{site.etcd_port}", "/v3/kv/range", b"{}"),
        messages.Relay(((control, peer_route(repairs.Remove), body),)),
        messages.Join(replace(own, control=True), False),
        messages.Join(replace(own, id=control), False),
        messages.Join(replace(own, enrolled_s=0), False),  # It could then not be revoked.
        messages.Join(replace(own, address=site.address(WORKERS[1])), False),
    ):
        with pytest.raises(Unwelcome, match="worker"):
            as_worker(site, CONTROL, call)
    with pytest.raises(Unavailable, match="shut out"):
        as_worker(site, CONTROL, messages.PassOn(f"{control}/peer/backup#", "/peer/ping", b"\x80"))
    assert as_worker(site, CONTROL, messages.PassOn(control, "/peer/ping", b"\x80"))
    with pytest.raises(Unwelcome, match="cluster enroll"):
        keyless = ssl.create_default_context(cafile=site.folder / "ca.pem")
        with_peers(site, keyless, lambda peers: peers.call(control, messages.Ping()))


def test_a_workers_files_are_not_enough_to_reach_the_catalog(site):
    def ask(context, port):
        context.load_verify_locations(site.identity(CONTROL).etcd_ca_path)
        link = http.client.HTTPSConnection(CONTROL, port, context=context, timeout=30)
        with contextlib.closing(link):
            link.request("GET", "/version")
            return link.getresponse().status

    for port in site.etcd_port, site.etcd_peer_port:
        assert ask(site.identity(CONTROL).etcd_context, port) == 200
        with pytest.raises(OSError):
            ask(site.identity(WORKERS[0]).peer_context, port)


def test_a_worker_can_pass_on_the_coordinators_words_but_not_make_or_alter_them(site, tmp_path):
    (view, signing, beat), (_, own, forged) = heartbeat(site, CONTROL), heartbeat(site, WORKERS[0])
    remove, target = repairs.Remove(view.term_id, "no survey's", ()), site.address(WORKERS[1])
    for call in (
        *(forged, replace(beat, halted=True), messages.HeartbeatTeam(replace(beat, signature=b""), {})),
        *(remove, own.signed(remove, target), signing.signed(remove, site.address(WORKERS[2]))),
    ):
        with pytest.raises(Unwelcome, match="only a coordinator"):
            as_worker(site, WORKERS[1], call)
    for call in replace(beat, follows_s=1.5), signing.signed(remove, target):
        with pytest.raises(Unavailable, match="has had a later"):
            as_worker(site, WORKERS[1], call)

    async def follow_a_false_view(peers):
        follower = Follower(site.config, view.members[-1], tmp_path, peers, None)
        follower.offer_view(replace(view, grants=(INTRUDER,)))
        await follower.on_heartbeat(beat)

    with pytest.raises(Unavailable, match="another view"):
        with_peers(site, None, follow_a_false_view)
    true = replace(Tokens.of(view.grants), signature=beat.tokens_signature)
    assert signing.believed(messages.Echo(None, 9, tokens=true)).tokens
    assert not signing.believed(messages.Echo(None, 9, tokens=replace(true, admins=(INTRUDER,)))).tokens


@pytest.mark.parametrize("enrolled_s", [1, 0], ids=["enrolled", "with the authority's key"])
def test_no_coordinator_takes_a_revocation_that_a_worker_made_up(site, enrolled_s):
    (view, _, beat), own = heartbeat(site, CONTROL), site.identity(CONTROL)
    signing = Signing(SimpleNamespace(pem=own.pem, ca_pem=own.ca_pem, enrolled_s=enrolled_s))
    true = Tokens.of(view.grants, signing.heartbeat(beat, view).tokens_signature)
    false = replace(true, admins=(Grant(api.Token.revoking(CONTROL, 2**40), bytes(32)),))
    assert signing.believed(messages.Echo(None, 0, of_halts=(true, false))).of_halts == (true,)


def test_each_machine_signs_for_its_own_disk_alone(site):
    signing, members = Signing(site.identity(CONTROL)), site.client.call(api.GetRoster()).members
    question = messages.HasBlobs.route(), records.encode(messages.HasBlobs(()))
    for member in members:
        reply = as_worker(site, member.machine, call := repairs.Vouch(member.endpoint, b"", *question))
        assert [one for one in members if signing.has_vouched(one, call, *reply)] == [member]
    with pytest.raises(Denied, match="its own disk"):
        as_worker(site, members[0].machine, call)


def test_what_a_worker_sees_of_an_admins_token_opens_no_admin_call(site, monkeypatch):
    sent, request = {}, http.client.HTTPConnection.request

    def noting(link, method, path, body, headers):
        sent[path] = headers["Authorization"].split()[1]
        request(link, method, path, body, headers)

    monkeypatch.setattr(http.client.HTTPConnection, "request", noting)
    site.client.metrics(site.address(WORKERS[0]))
    seen = sent["/v1/metrics"]
    assert seen == limited_form(site.client.config.token) != site.client.config.token
    with pytest.raises(Denied, match="limited form"):
        Cluster(site.store[1], token=seen).call(MAKE_ADMIN)


def test_a_day_comes_back_from_an_archive_through_control_nodes_alone(site, tmp_path, monkeypatch):
    whole, request = set(), http.client.HTTPConnection.request

    def noting(link, method, path, body=None, headers=None, **options):
        if site.client.config.token in (headers or {}).get("Authorization", ""):
            whole.add((link.host, path.split("/")[2]))
        request(link, method, path, body, headers or {}, **options)

    day, files = "2026-11-03", tmp_path / "captures"
    run("generate", files, "--packets", "2000", "--day", day)
    run("send", files, "--tap", "archived", *site.store)
    run("publish", day, *site.store)
    before = cells_of(site.store[1], day)
    run("archive", day, "--to", tmp_path / "archive", *site.store)
    run("delete", day, "--unarchived", *site.store)
    monkeypatch.setattr(http.client.HTTPConnection, "request", noting)
    list(take_days_back(site.client, day, Archive(str(tmp_path / "archive"))))
    assert (CONTROL, "whole-blobs") in whole and {host for host, _ in whole} == {CONTROL}
    assert cells_of(site.store[1], day) == before


def test_a_certificate_has_its_further_names(site):
    context = ssl.create_default_context(cafile=site.folder / "ca.pem")
    with socket.create_connection((WORKERS[0], site.port)) as link:
        context.wrap_socket(link, server_hostname="door.example").close()


def test_a_token_expires_and_its_use_is_logged(site, tmp_path):
    site.client.call(api.CreateToken("brief", brief := new_secret("admin"), "admin", lifetime_s=1))
    ana = run("token", "create", "ana", "--role", "read", "--expires", "90d", *site.store).out.strip()
    tokens = {token.name: token for token in site.client.call(api.ListTokens())}
    assert tokens["ana"].expires_s == tokens["ana"].created_s + 90 * 86400
    site.client.upload("east", "a", Traffic("2027-01-03").pcap())
    site.client.publish("2027-01-03")
    reader = Cluster(site.store[1], token=ana)
    assert reader.capture(reader.receipts("2027-01-03")[0]).read()
    run("packets", "2027-01-03", "--out", tmp_path / "out.pcapng", *site.store)
    time.sleep(max(0, tokens["brief"].expires_s - time.time()))
    with pytest.raises(Denied, match="has expired"):
        Cluster(site.store[1], token=brief).days()
    with pytest.raises(HypersumError, match="last admin token"):
        site.client.call(api.RevokeToken("admin"))
    text = "".join(map(site.log, site.pids))
    lines = [line for line in map(json.loads, text.splitlines()) if "token" in line]
    assert {line["token"] for line in lines if line["message"] == "captures read"} == {"ana", "admin"}
    calls = [(line["token"], line["path"], line["call"], line["status"]) for line in lines if "call" in line]
    assert ("admin", "/v1/publish", {"day": "2027-01-03"}, 200) in calls
    assert ana not in text and brief not in text


@pytest.mark.slow
def test_a_revoked_machine_is_shut_out_until_it_has_a_new_key(site):
    site.client.upload("east", "a", (traffic := Traffic("2027-01-04")).pcap())
    assert "replace the authority" in run("cluster", "revoke", CONTROL, *site.store, code=1).err
    run("cluster", "revoke", WORKERS[0], *site.store)
    for host in CONTROL, *WORKERS[1:]:
        with pytest.raises(Unwelcome, match="revoked"):
            as_worker(site, host, messages.Ping())
    assert WORKERS[0] not in {member.machine for member in site.client.call(api.GetRoster()).members}
    site.client.publish("2027-01-04")
    assert cells_of(site.store[1], "2027-01-04") == traffic.cells()
    wait_for(lambda: has_ended(site.pids[WORKERS[0]]), "the node gives up")
    assert "has been revoked" in site.log(WORKERS[0]).splitlines()[-1]
    lose_the_catalog(site)
    for host in CONTROL, *WORKERS[1:]:
        with pytest.raises(Unwelcome, match="revoked"):
            as_worker(site, host, messages.Ping())
    assert "No node has the address" in run("cluster", "revoke", "replaced.example", *site.store).err
    run("cluster", "restore", *site.store)
    site.start(WORKERS[0])
    site.wait()


@pytest.mark.slow
def test_a_worker_with_the_authoritys_key_can_join_an_enrolled_control_node(tmp_path):
    with contextlib.closing(Site(tmp_path, CONTROL)) as site:
        (tmp_path / WORKERS[0]).mkdir()
        shutil.copy(site.folder / "ca.key", tmp_path / WORKERS[0])
        site.start(CONTROL)
        site.start(WORKERS[0], enroll=False)
        site.found()
        members = site.client.call(api.GetRoster()).members
        assert [member.machine for member in members if not member.enrolled_s] == [WORKERS[0]]


@pytest.mark.slow
def test_a_site_that_shares_the_authoritys_key_enrolls_in_turn_and_then_restores_no_forgery(tmp_path):
    with contextlib.closing(Site(tmp_path, CONTROL)) as site:

        def unenrolled():
            status = site.client.call(api.GetStatus())
            count = sum(not member.enrolled_s for member in status.roster.members)
            assert bool(count) == ("shared-key" in {r.kind for r in health.judge(status, [], time.time())})
            return count

        for host in (hosts := [WORKERS[0], CONTROL, WORKERS[1]]):
            (tmp_path / host).mkdir()
            shutil.copy(site.folder / "ca.key", tmp_path / host)
            site.start(host, enroll=False)
        site.found()
        for done, host in enumerate(hosts, 1):
            stop([site.pids[host]])
            (tmp_path / host / "ca.key").unlink()
            site.start(host)
            wait_for(lambda left=3 - done: unenrolled() == left, "it has joined with its key")
            assert not (tmp_path / host / "data/node.pem").exists()
            site.client.upload("east", "a", (traffic := Traffic(day := f"2027-01-0{done}")).pcap())
        site.client.publish(day)
        assert cells_of(site.store[1], day) == traffic.cells()

        forge_a_batch(site, hosts[0])
        lose_the_catalog(site)
        run("cluster", "restore", *site.store)
        assert [token.name for token in site.client.call(api.ListTokens())] == ["admin"]
        assert site.client.publish("2027-01-01").included == 1
        assert cells_of(site.store[1], day) == traffic.cells()


def forge_a_batch(site, worker):
    """Put on its disk a checkpoint, signed with its own key, that is the journal's newest and has a token."""
    entries = site.client.call(api.Backup()) | {token_key("intruder"): records.encode(INTRUDER)}
    batch = Batch.of_catalog(entries, entries[LINEAGE])
    blob = journal_blob(new_owner(batch.through + 1000), "checkpoint", batch.term_id)
    forged = replace(batch, through=batch.through + 1000).encode()
    data = Signing(site.identity(worker)).journal_blob(forged, witness_of(blob))
    stop([site.pids[worker]])
    Blobs(site.root / worker / "data").put(blob, data)
    site.start(worker)
    site.wait()


def lose_the_catalog(site):
    stop([site.pids[CONTROL]])
    shutil.rmtree(site.root / CONTROL / "data/etcd")
    (site.root / CONTROL / "ca.key").unlink(missing_ok=True)
    site.start(CONTROL)
    wait_for(lambda: site.client.call(api.GetStatus()).halted, "the loss is noticed")


@pytest.mark.slow
def test_a_journal_from_before_the_keys_is_restored_on_the_operators_word(tmp_path):
    with contextlib.closing(Site(tmp_path, CONTROL)) as site:
        (tmp_path / CONTROL).mkdir()
        shutil.copy(site.folder / "ca.key", tmp_path / CONTROL)
        site.start(CONTROL, enroll=False)
        site.found()
        site.client.upload("east", "a", (traffic := Traffic(day := "2027-01-01")).pcap())
        lose_the_catalog(site)
        assert "add --trust-unsigned" in run("cluster", "restore", *site.store, code=1).err
        run("cluster", "restore", "--trust-unsigned", *site.store)
        assert not site.client.publish(day).doubtful and cells_of(site.store[1], day) == traffic.cells()


@pytest.mark.slow
def test_a_loss_without_proof_halts_nothing_until_the_step_that_health_names(tmp_path):
    with contextlib.closing(Site(tmp_path, CONTROL)) as site:
        for host in CONTROL, *WORKERS:
            site.start(host)
        site.found()
        liar, folder = WORKERS[0], tmp_path / WORKERS[0] / "data"
        wait_for(lambda: liar.encode() in site.client.call(api.Backup()).get(PROVING, b""), "it has followed")
        stop([site.pids[liar]])
        write_label(folder, replace(read_label(folder, site.config.name), witness=Witness("madeup", 10**6)))
        site.start(liar, enroll=False)
        wait_for(lambda: site.client.call(api.GetStatus()).upkeep.doubted, "its claim is heard")
        assert not site.client.call(api.GetStatus()).halted
        assert "Restored" in run("cluster", "restore", "--trust-unsigned", "--without", "4", *site.store).err
        site.wait()


def test_a_machine_with_the_wrong_files_is_told_what_to_do(tmp_path):
    site, other = (Site(tmp_path / name, CONTROL) for name in "ab")
    etc = shutil.copytree(site.folder, tmp_path / "etc")

    def refusal(source, host, *also_named):
        shutil.copy(enrolling.enroll(source.folder, [host])[0], etc / "machine.pem")
        with pytest.raises(HypersumError) as failure:
            Identity(site.config, etc, tmp_path / "data", "w1.example", also_named)
        return str(failure.value)

    assert "must not keep it" in refusal(site, "W1.example")
    (etc / "ca.key").unlink()
    assert "is for w2.example" in refusal(site, "w2.example")
    assert "isn't from the authority" in refusal(other, "w1.example")
    assert "--also-named door.example" in refusal(site, "w1.example", "door.example")
    for host in "../x", "w1.example:7400", "control.hypersum.invalid":
        with pytest.raises(HypersumError, match="give a machine's name"):
            enrolling.enroll(site.folder, [host])


def test_a_machine_whose_key_has_expired_is_told_to_enroll_again_and_so_are_its_callers(tmp_path):
    def identity(enrolled_s, now_s):
        with patch("time.time", lambda: enrolled_s):
            shutil.copy(enrolling.enroll(site.folder, ["127.0.0.1"])[0], etc / "machine.pem")
        with patch("time.time", lambda: now_s):
            return Identity(site.config, etc, tmp_path / "data", "127.0.0.1")

    site, long_ago_s = Site(tmp_path / "a", CONTROL), time.time() - 11 * 365 * 86400
    (etc := shutil.copytree(site.folder, tmp_path / "etc")).joinpath("ca.key").unlink()
    with pytest.raises(HypersumError, match=r"has expired.* cluster enroll 127.0.0.1"):
        identity(long_ago_s, time.time())
    running = identity(long_ago_s, long_ago_s)
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = running.server_context.wrap_bio(to_server, to_client, server_side=True)
    client = running.peer_context.wrap_bio(to_client, to_server, server_hostname="127.0.0.1")
    with pytest.raises(HypersumError, match=r"has expired.* cluster enroll"), network_errors("node"):
        for end in client, server, client:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
