"""A cluster that release 0.5.0 left halted is restored by this one, with all that either history took."""

import shutil

import pytest
from msgspec.structs import replace

from hypersum.client.cluster import Cluster
from hypersum.deploy import local, setup
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, load
from tests.client.commands import cells_of, run
from tests.releases.archives import unpack
from tests.releases.halted import DELETED, EXPIRED, NODES, PUBLISHED, STATES, UNPUBLISHED, traffic
from tests.releases.stores import make_blank_cluster


@pytest.fixture(params=STATES)
def state(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.5.0-halted")
    make_blank_cluster(tmp_path / "running", NODES)
    shutil.copytree(request.param, "running", dirs_exist_ok=True)
    yield request.param
    local.down(tmp_path / "running")


@pytest.mark.slow
def test_it_is_restored_whole(state, tmp_path):
    store = local.up(tmp_path / "running").client_file
    forked = state in ("used", "restoring")  # Four disks went back too, with a part of the journal.
    run("cluster", "restore", *("--without", 4) * (state == "used"), "--store", store)
    with Cluster(store) as client:
        assert [token.name for token in client.call(api.ListTokens())] == ["admin", "joiner"]
        assert {day.doubtful for day in client.call(api.GetStatus()).days} == {forked}
        assert not client.call(api.GetDay(DELETED)).receipts
        client.publish(UNPUBLISHED)
        for name in "first", "second", "lost":
            assert not client.upload("east", f"{name}.pcap", traffic(name).pcap()).new_packets
    assert cells_of(store, EXPIRED) == traffic("first").cells()
    assert cells_of(store, PUBLISHED) == traffic("second").cells()
    side = traffic("side").cells(None if forked else 0)
    assert cells_of(store, UNPUBLISHED) == traffic("lost").cells() + side


@pytest.mark.slow
@pytest.mark.parametrize("state", ["emptied"], indirect=True)
def test_a_new_admin_token_restores_it_and_stays(state, tmp_path):
    new, config = "new-" + "0" * 32, load(tmp_path / "running/cluster.toml", ClusterConfig)
    setup.save(tmp_path / "running", replace(config, admin_token=new), new)
    store = local.up(tmp_path / "running").client_file
    run("cluster", "restore", "--store", store)
    run("token", "revoke", "admin", "--store", store)
