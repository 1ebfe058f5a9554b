"""A real S3 server, and settings by which nothing else is called."""

import os
import socket

import pytest

from hypersum.deploy.local_processes import free_ports
from tests.site.programs import serving


@pytest.fixture(scope="module")
def s3_port(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("s3")).joinpath("data/traffic").mkdir(parents=True)
    [port] = free_ports(1)
    settings = {"ROOT_USER": "tester", "ROOT_PASSWORD": "test-secret", "UPDATE": "off", "BROWSER": "off"}
    env = {"PATH": os.environ["PATH"], "HOME": str(folder)} | {f"MINIO_{k}": v for k, v in settings.items()}
    with serving(
        ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", folder / "data"], port, env=env
    ):
        yield port


@pytest.fixture
def s3_settings(monkeypatch):
    """The library's metadata address is a socket of the test's, which nothing may call."""
    with socket.create_server(("127.0.0.1", 0)) as metadata:
        for name in [
            name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")
        ]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_METADATA_ENDPOINT", f"http://127.0.0.1:{metadata.getsockname()[1]}")
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{free_ports(1)[0]}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "tester")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
        yield monkeypatch
        metadata.setblocking(False)
        with pytest.raises(BlockingIOError):
            metadata.accept()
