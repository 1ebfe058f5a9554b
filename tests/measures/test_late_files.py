"""A late file leaves most tiles of the services as they are."""

import json
from itertools import chain
from unittest.mock import patch

import hypersum
from hypersum.build import build
from hypersum.matrix.keys import Section
from hypersum.plan.bands import Shape
from hypersum.work import adding
from tests.client.commands import run
from tests.measures.traffic import DAY, by_service, keyed, traffic, write


def test_a_day_whose_links_have_several_services_verifies_after_a_late_file(tmp_path):
    for seed, count in enumerate([3000, 1]):
        path = write(tmp_path / f"tap/{seed}.pcap", traffic(count, seed))
        build([path], tmp_path / "s", jobs=1, shape=Shape(tile_cells=1000))
    assert json.loads(run("verify", DAY, "--store", tmp_path / "s", "--json").out)["ok"]


def test_tiles_of_services_gain_cells_without_being_read(tmp_path):
    def ask(*words):
        return json.loads(run(*words, DAY, "--store", tmp_path / "s", "--json").out)

    files = [traffic(count, seed) for seed, count in enumerate([6000, 3, 3])]
    with (
        patch("hypersum.build._is_small", return_value=True),  # So that it works in this process.
        patch.object(adding, "summarize_sum", wraps=adding.summarize_sum) as summarize,
    ):
        for number, packets in enumerate(files):
            build([write(tmp_path / f"tap/{number}.pcap", packets)], tmp_path / "s", shape=Shape(4000))
    calls = (call.args for call in summarize.call_args_list)
    assert {len(layers) for layers, lo, *_ in calls if lo >= Section.SRC4_SERVICE.prefix} == {1}
    assert ask("verify")["ok"]
    assert keyed(ask("query", "--by-service"), "src", "dst", "service") == by_service([*chain(*files)])


def test_a_drill_that_services_can_answer_needs_no_capture(tmp_path):
    build([path := write(tmp_path / "tap/a.pcap", packets := traffic(300))], tmp_path / "s", jobs=1)
    path.unlink()
    rows = hypersum.open(tmp_path / "s").day(DAY).drill("src,dst,service")
    assert keyed(rows, "src", "dst", "service") == by_service(packets)
