"""A late file leaves most tiles of the services as they are."""

import json

from hypersum.build import build
from hypersum.plan.bands import Shape
from tests.client.commands import run
from tests.measures.traffic import DAY, traffic, write


def test_a_day_whose_links_have_several_services_verifies_after_a_late_file(tmp_path):
    for seed, count in enumerate([3000, 1]):
        path = write(tmp_path / f"tap/{seed}.pcap", traffic(count, seed))
        build([path], tmp_path / "s", jobs=1, shape=Shape(tile_cells=1000))
    assert json.loads(run("verify", DAY, "--store", tmp_path / "s", "--json").out)["ok"]
