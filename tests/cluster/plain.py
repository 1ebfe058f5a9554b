"""Requests as any program might make them, without the client's hedging."""

import re
import ssl
import tomllib
from contextlib import closing
from http.client import HTTPSConnection

from tests.client.commands import wait_for

AT_A_LIMIT = re.compile("holds as many requests|under way already|too many readers|body has stood still")


def is_passing(status, body):
    """Whether a reply asks for a repeat, as any may after a stall. One that names a node's limit stands."""
    return status in (429, 503) and not AT_A_LIMIT.search(str(body))


def settled(ask):
    """Return the first status and body from `ask` that are no passing refusal."""
    return wait_for(lambda: not is_passing(*(reply := ask())) and reply, "a settled reply")


def request(cluster, method, path, body=None, node=0):
    """Return the connection, for a `with`, once the request has been sent."""
    context = ssl.create_default_context(
        cadata=tomllib.loads(cluster.client_file.read_text())["ca_certificate"]
    )
    link = HTTPSConnection(cluster.nodes[node].address, context=context, timeout=60)
    link.request(method, path, body, {"Authorization": f"Bearer {cluster.config.admin_token}"})
    return closing(link)


def reply_to(cluster, method, path, body=None, node=0):
    """Return a request's settled status and body."""

    def ask():
        with request(cluster, method, path, body, node) as link:
            return (reply := link.getresponse()).status, reply.read()

    return settled(ask)


def coordinators_metrics(cluster):
    """Of a cluster of one node, which has only its own between two terms."""

    def page():
        text = reply_to(cluster, "GET", "/v1/metrics")[1].decode()
        return "\nhypersum_coordinator 1.0\n" in text and text

    return wait_for(page, "it coordinates")


def wait_until_ready(cluster, processes):
    """A restarted node is in the status before it serves: each of its processes must get a heartbeat."""

    def is_ready():
        with request(cluster, "GET", "/ready") as link:
            return link.getresponse().status == 200

    wait_for(lambda: all(is_ready() for _ in range(processes)), "it serves")  # They take turns.
