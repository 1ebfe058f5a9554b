"""A file that is away for one `build` costs no other capture its bytes."""

from hypersum.build import build
from tests.capture import wire
from tests.client.commands import run
from tests.measures.traffic import START_S, by_service, traffic, write
from tests.support.measures.questions import rows_of


def test_a_pipe_keeps_its_bytes_while_the_day_waits_for_a_file(tmp_path):
    first, piped = traffic(200), traffic(200, seed=1, start_s=START_S + 40000)
    build([path := write(tmp_path / "tap/a.pcap", first)], store := tmp_path / "s", jobs=1, packets_only=True)
    away = path.rename(tmp_path / "away")
    run("build", "-", "--out", store, stdin=wire.pcapng([packet for packet, _ in piped]))
    build([away.rename(path)], store, jobs=1)
    assert rows_of(store) == by_service(first + piped)
