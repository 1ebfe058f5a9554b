"""An etcd that is the wrong version, can't start, or is full. None of them may cost data."""

import asyncio
import contextlib
import os
import socket

import pytest

from hypersum.errors import HypersumError, Unavailable
from hypersum.etcd import process
from hypersum.etcd.member import EtcdMember
from hypersum.store.catalog import HEAD, MAX_COMMIT_BYTES
from tests.ops.etcd_rig import Rig, needs_etcd, under_writes, until

pytestmark = needs_etcd


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("echo etcd Version: 3.3.25; exit", "is etcd 3.3.25; install 3.4.21 or newer"),
        ("echo etcd Version: 3.4.20; exit", "is etcd 3.4.20; install 3.4.21 or newer"),
        ("echo etcd Version: 3.5.5; exit", "can lose writes"),
        ("echo etcd Version: 3.5.1; exit", "can lose writes"),
        ("echo hello; exit", "isn't etcd"),
        ("exit 127", r"doesn't start \(status 127\)"),
        ('[ $# = 1 ] || set -- --gone-flag "$@"', "flag provided but not defined: -gone-flag"),
    ],
)
def test_a_node_refuses_an_unsuitable_program_at_once(tmp_path, line, cause):
    rig = Rig(tmp_path)
    rig.wrap_etcd(line)
    with pytest.raises(HypersumError, match=cause):
        EtcdMember(rig.config, tmp_path, tmp_path, "0", rig.identity)


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "--experimental-"), ("3.7.1", "--")])
def test_each_version_gets_its_own_spelling_of_a_flag(tmp_path, version, prefix):
    Rig(tmp_path).wrap_etcd(f"echo etcd Version: {version}; exit")
    assert process.command(str(tmp_path / "wrapped"), {})[1:] == [
        f"{prefix}peer-skip-client-san-verification=true"
    ]


@pytest.mark.parametrize("cause", ["an unknown flag", "a crash", "a port in use"])
def test_a_folder_is_kept_while_the_program_cannot_start(tmp_path, cause):
    async def scenario(rig, writer):
        rig.wrap_etcd("")
        rig.kill(0)
        (witness := rig.disk(0) / "witness").touch()
        with socket.socket() as squatter:
            if cause == "a port in use":
                squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                squatter.bind(("127.0.0.1", rig.config.control[0].etcd_peer_port))
                squatter.listen()
            else:
                fault = "exit 1" if cause == "a crash" else 'set -- --gone-flag "$@"'
                rig.wrap_etcd(f'case "$*" in *--version) ;; *) {fault};; esac')
            rig.start(0)
            await until(lambda: rig.log(0).count("etcd exited with status") >= 2)
            rig.kill(0)
            assert len(list(tmp_path.glob("0/etcd*/witness"))) == 1
        rig.wrap_etcd("")
        rig.start(0)
        await writer.check(rig)
        assert witness.exists()
        assert not rig.disk(0).with_suffix(".discarded").exists()

    under_writes(tmp_path, scenario)


@pytest.mark.parametrize("keys", [1, 1000], ids=["old revisions", "live records"])
def test_a_full_catalog_is_read_and_takes_changes_once_there_is_room(tmp_path, keys):
    async def main(rig, catalog):
        head, expected = None, {}

        async def commit(number):
            nonlocal head
            new, puts = b"%d" % number, {f"k/{number % keys}": values[number]}
            assert await catalog.commit(old_head=head, new_head=new, puts=puts, deletes=())
            head = new
            expected.update(puts)

        async def commit_in_the_end(number):
            async with asyncio.timeout(120):
                while True:
                    with contextlib.suppress(Unavailable):
                        return await commit(number)

        await rig.all_serving()
        values = [os.urandom(2**18) for _ in range(48)]  # Three times the quota.
        for number in range(len(values)):
            task = asyncio.create_task(commit_in_the_end(number))
            await until(
                lambda task=task: task.done() or (keys > 1 and "raise etcd_quota_bytes" in rig.log(0))
            )
            if not task.done() and rig.config.etcd_quota_bytes < 2**30:
                assert (await rig.read(1, "k/")).items() >= expected.items()
                rig.kill(0, 1, 2)
                rig.configure(etcd_quota_bytes=2**30)
                rig.start(0, 1, 2)
            await task
        await catalog.close()
        assert any("has room again" in rig.log(member) for member in range(3))
        assert (rig.config.etcd_quota_bytes == 2**30) == (keys > 1)
        for member in range(3):
            assert await rig.read(member) == expected | {HEAD: head}

    with Rig(tmp_path) as rig:
        rig.configure(etcd_quota_bytes=4 * 2**20)
        rig.start(0, 1, 2)
        asyncio.run(main(rig, rig.catalog()))


def test_etcd_is_told_of_no_proxy(tmp_path, monkeypatch):
    for name in "https_proxy", "HTTPS_PROXY", "ALL_PROXY":
        monkeypatch.setenv(name, "http://127.0.0.1:9")
    Rig(tmp_path).wrap_etcd(f"env | grep -i _proxy= > {tmp_path}/environment")
    process.read_version(str(tmp_path / "wrapped"))
    assert "127.0.0.1:9" not in (tmp_path / "environment").read_text()


def test_a_member_starts_again_after_the_largest_commit(tmp_path):
    async def main(rig):
        puts = {"k": os.urandom(MAX_COMMIT_BYTES - 1)}
        await rig.all_serving()
        async with asyncio.timeout(120):
            while await rig.read(0, "k") != puts:
                with contextlib.suppress(Unavailable):
                    await (catalog := rig.catalog()).commit(
                        old_head=None, new_head=b"1", puts=puts, deletes=()
                    )
                await catalog.close()
        rig.kill(0)
        rig.start(0)
        reading = asyncio.create_task(rig.read(0, "k"))
        await until(lambda: reading.done() or "etcd exited" in rig.log(0))
        assert reading.done() and reading.result() == puts

    with Rig(tmp_path, 1) as rig:
        rig.start(0)
        asyncio.run(main(rig))


def test_a_folder_goes_to_a_newer_etcd_only_by_the_steps_that_its_makers_support(tmp_path):
    def run_on(version):
        rig.wrap_etcd(f'case "$*" in *--version) echo etcd Version: {version}; exit;; esac')
        rig.start(0)
        asyncio.run(rig.all_serving())
        asyncio.run(until(lambda: ".".join(map(str, rig.progress(0).version)) == version))
        rig.kill(0)

    def offer(version):
        rig.wrap_etcd(f"echo etcd Version: {version}; exit")
        EtcdMember(rig.config, tmp_path, tmp_path / "0", "0", rig.identity)

    with Rig(tmp_path, 1) as rig:
        for version in "3.4.23", "3.5.16":
            run_on(version)
            with pytest.raises(HypersumError, match=f"last ran on {version}: first run .* 3.5.26 or a later"):
                offer("3.6.9")
        run_on("3.5.26")
        offer("3.6.9")
        with pytest.raises(HypersumError, match="step down"):
            offer("3.4.23")
