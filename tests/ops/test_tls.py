import asyncio
import shutil
import ssl
import subprocess
import sys
import time

import pytest
from cryptography import x509

from hypersum.deploy import setup
from hypersum.errors import HypersumError
from hypersum.protocol import tls
from hypersum.protocol.config import Control, Settings
from hypersum.protocol.tls import DAY_S, Identity


def new_identity(directory, host="127.0.0.1"):
    config = setup.new_cluster(directory, [Control("0", "127.0.0.1:1")], "sqlite", Settings())
    setup.save(directory, config, config.admin_token)
    return config, Identity(config, directory, directory / "data", host)


async def serve(identity):
    async def answer(reader, writer):
        while line := await reader.readline():
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok" if line == b"\r\n" else b"")
        writer.close()

    server = await asyncio.start_server(answer, "127.0.0.1", 0, ssl=identity.server_context)
    return server.sockets[0].getsockname()[1]


def certificate(writer):
    return x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(binary_form=True))


def test_renewal_serves_a_new_certificate_and_keeps_open_connections(tmp_path, monkeypatch):
    now_s = time.time()
    with monkeypatch.context() as patch:
        patch.setattr(tls.time, "time", lambda: now_s - 31 * DAY_S)
        _, identity = new_identity(tmp_path)
        assert not identity.renew_if_due()
    identity.peer_context.verify_flags |= ssl.VERIFY_X509_STRICT

    async def test():
        port = await serve(identity)
        reader, before = await asyncio.open_connection("127.0.0.1", port, ssl=identity.peer_context)
        assert identity.renew_if_due()
        assert not identity.renew_if_due()
        _, after = await asyncio.open_connection("127.0.0.1", port, ssl=identity.peer_context)
        assert certificate(before).not_valid_after_utc.timestamp() < now_s + 60 * DAY_S
        assert certificate(after).not_valid_after_utc.timestamp() == int(identity.expires_s)
        assert identity.expires_s >= now_s + 90 * DAY_S
        assert certificate(after).not_valid_before_utc.timestamp() < now_s - 6 * DAY_S
        assert "GCM" in after.get_extra_info("cipher")[0]
        before.write(b"\r\n")
        assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
        before.close()
        after.close()

    asyncio.run(test())


def test_another_host_or_cluster_is_refused(tmp_path):
    _, ours = new_identity(tmp_path / "ours", "elsewhere.example")
    _, theirs = new_identity(tmp_path / "theirs")

    async def test():
        for server in (ours, theirs):
            with pytest.raises(ssl.SSLCertVerificationError):
                await asyncio.open_connection("127.0.0.1", await serve(server), ssl=ours.peer_context)

    asyncio.run(test())


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_curl_trusts_it(tmp_path, host):
    _, identity = new_identity(tmp_path, host)

    async def test():
        url = f"https://{host}:{await serve(identity)}/"
        command = ["curl", "-sS", "--noproxy", "*", "--cacert", tmp_path / "ca.pem", url]
        assert await asyncio.to_thread(subprocess.check_output, command) == b"ok"

    asyncio.run(test())


def test_a_start_issues_only_when_it_must(tmp_path):
    config, identity = new_identity(tmp_path)
    script = """
import pathlib, sys
from hypersum.protocol import config
from hypersum.protocol import tls
path = pathlib.Path(sys.argv[1])
tls.Identity(config.load(path / "cluster.toml", config.ClusterConfig), path, path / "data", "127.0.0.1")
assert "cryptography" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True)
    assert identity.path.stat().st_mode & 0o077 == 0
    damaged = identity.path.read_bytes()[:-60] + b"A" + identity.path.read_bytes()[-60:]
    identity.path.write_bytes(damaged)
    Identity(config, tmp_path, tmp_path / "data", "127.0.0.1")
    assert identity.path.read_bytes() != damaged
    Identity(config, tmp_path, tmp_path / "data", "[::1]")
    names = x509.load_pem_x509_certificate(identity.path.read_bytes()).extensions
    assert [str(name.value) for name in names.get_extension_for_class(x509.SubjectAlternativeName).value] == [
        "::1"
    ]


def test_the_wrong_authority_key_is_named(tmp_path):
    config, _ = new_identity(tmp_path / "ours")
    new_identity(tmp_path / "theirs")
    shutil.copy(tmp_path / "theirs/ca.key", tmp_path / "ours")
    with pytest.raises(HypersumError, match=r"ca\.key: .* doesn't belong"):
        Identity(config, tmp_path / "ours", tmp_path / "new", "127.0.0.1")
