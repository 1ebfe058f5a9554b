"""O530: a run whose listing of the bucket is slow files a replaced version as another life of its day.

In the control, it ends before the next version. It needs MinIO, on the path or named by `MINIO`.
"""

import contextlib
import os
import socket
import subprocess
import threading

from lib import CLEANUP, CONTROL, DAY, HYPERSUM, Site, capture, free_ports, need, run

ARCHIVE = "s3://traffic/site"


def start_bucket(folder, port):
    (folder / "traffic").mkdir(parents=True)
    secrets = "MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
    os.environ.update(dict.fromkeys(secrets, "not-a-secret"), AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}")
    words = [os.environ.get("MINIO", "minio"), "server", "--quiet", "--address", f"127.0.0.1:{port}"]
    words += ["--certs-dir", folder.with_name("certs"), folder]
    env = os.environ | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    CLEANUP.callback(subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL).kill)


def hold_listings(port, bucket_port):
    """Start a proxy. Return the event that a listing has come, and the one that lets it pass."""
    server, has_come, may_pass = (
        socket.create_server(("127.0.0.1", port)),
        threading.Event(),
        threading.Event(),
    )

    def pump(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if b"prefix=" in data and b"versions" in data:
                    has_come.set()
                    may_pass.wait()
                target.sendall(data)

    def serve():
        while True:
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", bucket_port))
            for way in ends, ends[::-1]:
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return has_come, may_pass


def case(folder):
    bucket_port, proxy_port = free_ports(2)
    start_bucket(folder / "buckets", bucket_port)
    site, (has_come, may_pass) = Site(folder), hold_listings(proxy_port, bucket_port)
    site.publish(capture(folder / "east" / "1.pcap"))
    site.ok("archive", "all", "--to", ARCHIVE)
    words = [HYPERSUM, "--store", site.dir / "client.toml", "archive", "all", "--to", ARCHIVE]
    slow = subprocess.Popen(words, env=os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy_port}"})
    CLEANUP.callback(slow.kill)
    need(has_come.wait(30), "the run listed nothing")
    if CONTROL:
        may_pass.set()
        slow.wait(60)
    site.publish(capture(folder / "west" / "1.pcap"))
    site.ok("archive", "all", "--to", ARCHIVE)
    may_pass.set()
    slow.wait(60)
    told = site.ok("top", DAY, store=ARCHIVE).stderr.strip()
    return told, "no caveat", repr(told)


run(case)
