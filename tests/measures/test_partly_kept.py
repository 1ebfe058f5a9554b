"""A drill that the stored services can answer works however many of its captures are gone."""

import pytest
from msgspec.structs import replace

import hypersum
from hypersum.build import build
from hypersum.errors import NotFound
from tests.measures.traffic import DAY, START_S, keyed, sums, traffic, write
from tests.support.measures.questions import ask


def test_a_late_file_does_not_end_the_drills_of_a_day_without_its_other_captures(tmp_path):
    first, late = traffic(300), traffic(100, seed=1, start_s=START_S + 40000)
    for name, packets in {"a": first, "b": late}.items():
        build([write(tmp_path / f"tap/{name}.pcap", packets)], tmp_path / "s", jobs=1)
    (tmp_path / "tap/a.pcap").unlink()
    day = hypersum.open(tmp_path / "s").day(DAY)
    day._view.manifests[DAY] = replace(day.manifest, expired=1)  # As a cluster says of it.
    assert keyed(day.drill("src,dst"), "src", "dst") == sums(first + late, lambda packet, _: packet.pair)
    with pytest.raises(NotFound, match="expired or can't be read"):
        day.drill("src,dport")
    right = sums(first + late, lambda packet, service: packet.pair[:1] if service == "udp/53" else None)
    assert (
        keyed(ask(tmp_path / "s", "drill", DAY, "--by=src", "--tap=tap", "--service=udp/53"), "src") == right
    )
