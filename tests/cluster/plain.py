"""Requests as any program might make them, with no retries."""

import ssl
import tomllib
from contextlib import closing
from http.client import HTTPSConnection

from tests.client.commands import wait_for


def request(cluster, method, path, body=None, node=0):
    """Return the connection, for a `with`, once the request has been sent."""
    context = ssl.create_default_context(
        cadata=tomllib.loads(cluster.client_file.read_text())["ca_certificate"]
    )
    link = HTTPSConnection(cluster.nodes[node].address, context=context, timeout=60)
    link.request(method, path, body, {"Authorization": f"Bearer {cluster.config.admin_token}"})
    return closing(link)


def wait_until_ready(cluster, processes):
    """A restarted node is in the status before it serves: each of its processes must get a heartbeat."""

    def is_ready():
        with request(cluster, "GET", "/ready") as link:
            return link.getresponse().status == 200

    wait_for(lambda: all(is_ready() for _ in range(processes)), "it serves")  # They take turns.
