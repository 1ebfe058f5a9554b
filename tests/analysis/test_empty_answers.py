"""An empty answer for a time that lacks a file never looks like the answer for a quiet time."""

import json

import pytest

import hypersum
from hypersum.build import build
from hypersum.periods import start_s
from tests.analysis.stores import pcap
from tests.support.analysis.commands import run

EARLIER, DAY, HOST = "2026-03-01", "2026-03-02", "10.0.0.1"
QUIET, LOST = f"{DAY} --hour 5", f"{DAY} --hour 14"
LISTS = [
    *("query {}", "query {} --bytes", "query {} --group GROUPS", "top {}", "top {} --group GROUPS"),
    *(
        f"diff {{}} --against {EARLIER} --against-hour 5",
        f"diff {{}} --against {EARLIER} --against-hour 5 -n 3",
        "drill {} --by src",
    ),
    *(f"seen {{}} --either {HOST} --links", "stats {} --window 16"),
]
OBJECTS = ["stats {}", "stats {} --each hour", f"seen {{}} --either {HOST}"]
STREAMS = [
    *(f"export {{}} --format {kind}" for kind in ("csv", "d4m", "mtx", "grb")),
    *("export {} --each hour", "export {} --group GROUPS", "export {} --out /dev/null --format csv"),
    *("packets {} --out -", "stats {} --tsv"),
]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """The link is silent at 05:00, inside a file. The file of 14:00 is lost, on both days."""
    folder = tmp_path_factory.mktemp("empty")
    (folder / "east").mkdir()
    for day in EARLIER, DAY:
        for first_h, end_h in (0, 14), (15, 24):
            seconds = [s for s in range(3600 * first_h, 3600 * end_h, 30) if s // 3600 != 5]
            packets = ((start_s(day) + second, HOST, "192.0.2.1", 1) for second in seconds)
            (folder / f"east/{day}-{first_h}.pcap").write_bytes(pcap(packets))
    build([folder / "east"], folder / "store", jobs=1)
    (folder / "groups.csv").write_text("10.0.0.0/8,lab\n")
    return folder


@pytest.fixture
def ask(folder):
    return lambda line: run(folder / "store", line.replace("GROUPS", str(folder / "groups.csv")))


@pytest.mark.parametrize("line", LISTS)
def test_the_caveats_take_the_place_of_an_empty_list(ask, line):
    quiet, lost = (ask(line.format(time) + " --json") for time in (QUIET, LOST))
    assert (quiet.exit_code, json.loads(quiet.stdout)) == (0, [])
    (caveat,) = json.loads(lost.stdout)["caveats"]
    assert (lost.exit_code, caveat["kind"], caveat["taps"]) == (3, "gaps", ["east"])


@pytest.mark.parametrize("line", [*LISTS, *OBJECTS, *STREAMS])
def test_output_with_no_place_for_caveats_ends_with_status_3_only_if_it_is_empty_too(ask, line):
    assert [ask(line.format(time)).exit_code for time in (QUIET, LOST, f"{DAY} --hour 13-14")] == [0, 3, 0]


@pytest.mark.parametrize("line", OBJECTS)
def test_json_that_holds_its_caveats_succeeds(ask, line):
    done = ask(line.format(LOST) + " --json")
    assert (done.exit_code, done.stdout.count('"kind":"gaps"')) == (0, 1)


@pytest.mark.parametrize("line", ["export {} --out {}.csv", "packets {} --out {}.pcapng"])
def test_a_file_with_its_caveats_beside_it_succeeds(ask, line, tmp_path):
    assert ask(line.format(LOST, tmp_path / "lost")).exit_code == 0
    assert "east has no file" in next(tmp_path.glob("*.caveats.txt")).read_text()


def test_an_address_that_is_absent_from_the_rest_of_the_day_may_be_in_the_gap(ask):
    assert ask(f"query {DAY} --src 203.0.113.9").exit_code == 3


def test_a_gap_in_the_time_before_can_hide_no_new_link(ask):
    done = ask(f"query {DAY} --hour 16 --new-since 1d --json")
    assert (done.exit_code, json.loads(done.stdout)) == (0, [])
    assert "east has no file" in done.stderr


def test_every_result_in_python_has_the_caveats_of_its_hours(folder):
    with pytest.warns(UserWarning, match="east has no file"):
        day = hypersum.open(folder / "store").day(DAY)
    for hour, count in (day.hour(5), 0), (day.hour(14), 1):
        assert len(caveats := hour.caveats) == count
        grouped, host = hour.group(folder / "groups.csv"), hour.host(HOST)
        lists = [hour.top("links"), (hour * 2).top("links"), hour.sum(axis=1).top(), grouped.top("links")]
        lists += [hour.seen([HOST]), hour.drill("src"), hour.windows(16), host.top_sources]
        assert [(found, found.caveats, repr(found).count("east")) for found in lists] == [
            ([], caveats, count)
        ] * 8
        for result in *lists, hour, grouped, host, hour.series():
            assert result.to_pandas().attrs["caveats"] == caveats
        assert hypersum.read(hour.to_arrow()).caveats == hypersum.read(hour.to_pandas()).caveats == caveats
