"""Packets with bytes and services, and questions about them."""

import json

import hypersum
from tests.client.commands import run
from tests.measures.traffic import DAY, keyed, traffic

PACKETS = traffic(1500)
HOST = "10.0.1.4"


def ask(store, *words):
    return json.loads(run(*words, "--store", store, "--json").out)


def rows_of(store):
    return keyed(hypersum.open(store).day(DAY).drill("src,dst,service"), "src", "dst", "service")
