"""Every reader of a cluster's day is told of the stretches that a tap's files don't cover."""

import json
import warnings
from itertools import product
from unittest.mock import Mock, patch

import pyarrow.parquet
import pytest
from msgspec.structs import replace

import hypersum
from hypersum.analysis.export.files import export
from hypersum.analysis.query.days import caveats_of_days
from hypersum.analysis.reader import caveats as made
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import READERS
from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.errors import Unavailable
from hypersum.generate.folder import write_files
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.periods import DAY_S, start_s
from hypersum.plan.manifest import DayInfo, Gap, Manifest, TapHours
from hypersum.protocol import api
from tests.analysis.stores import pcap
from tests.client.commands import run
from tests.console.browsing import console

DAY, WHOLE, EARLIER, HOUR = "2026-03-02", "2026-03-01", "2026-02-28", 3600
NOTE = f"{DAY} may be incomplete: east has no file from 13:59:31 to 15:00:00 UTC"
CAVEAT = {"day": DAY, "kind": "gaps", "text": NOTE, "taps": ["east"], "gaps": {"east": [[50371, 54000]]}}


def capture(day, first_h, end_h, host):
    seconds = range(start_s(day) + first_h * HOUR, start_s(day) + end_h * HOUR, 30)
    return pcap((second, f"10.0.0.{host}", "192.0.2.1", 1) for second in seconds)


def send(client, day, tap, *spans):
    for first_h, end_h in spans:
        client.upload(tap, f"{first_h}.pcap", capture(day, first_h, end_h, len(tap) + ord(tap[0])))
    client.call(api.SignOff(tap, day))


@pytest.fixture(scope="module")
def store(start_module_cluster):
    """Nobody has listed the taps. East has signed DAY off without its file of 14:00."""
    path = start_module_cluster(1).client_file
    with Cluster(path) as client:
        for day in EARLIER, WHOLE, DAY:
            send(client, day, "west", (0, 24))
            send(client, day, "east", (0, 14), (14 + (day == DAY), 24))
            client.publish(day)
    return path


@pytest.fixture
def client(store):
    with Cluster(store) as client:
        yield client


@pytest.mark.parametrize(
    "words",
    [
        *("manifest", "verify", "query", "top", "stats", "stats --each hour", "stats --window 1024", "taps"),
        *("host", "seen --either 192.0.2.1", "drill --by tap", f"diff --against {EARLIER}"),
    ],
)
def test_each_command_tells_on_standard_error_and_in_its_json(store, words):
    command, *options = words.split()
    command = [command, "192.0.2.1"] if command == "host" else [command]
    done = run(*command, DAY, *options, "--json", "--store", store)
    assert done.err.splitlines().count(NOTE) == 1
    printed = json.loads(done.out)
    first, *others = printed if isinstance(printed, list) else [printed]
    assert first.popitem() == ("caveats", [CAVEAT]) and not any("caveats" in other for other in others)
    whole = run(*command, WHOLE, *options, "--json", "--store", store)
    assert whole.err == "" and "caveats" not in whole.out


@pytest.mark.parametrize(
    ("words", "told"),
    [
        (f"{WHOLE}..{DAY}", NOTE),
        (f"{DAY} --so-far", NOTE),
        (f"{DAY} --tap east", NOTE),
        (f"{DAY} --hour 14", NOTE.replace("13:59:31", "14:00:00")),
        (f"{DAY} --hour 0-13 --hour 15-23", None),
        (f"{DAY} --tap west", None),
    ],
)
def test_a_selection_hears_only_of_what_concerns_it(store, words, told):
    lines = run("top", *words.split(), "--store", store).err.splitlines()
    assert [line for line in lines if "so far" not in line] == [told] * bool(told)


@pytest.mark.parametrize("words", ["--hour 3 --against-hour 14", "--hour 14 --against-hour 3 --so-far"])
def test_a_diff_tells_once_of_a_gap_in_the_hours_of_either_side(store, words):
    done = run("diff", DAY, *words.split(), "--json", "--store", store)
    lines, note = done.err.splitlines(), NOTE.replace("13:59:31", "14:00:00")
    assert note in lines and len(set(lines)) == len(lines)
    assert [caveat["text"] for caveat in json.loads(done.out)[0]["caveats"]] == [note]


def test_each_line_of_a_range_s_manifests_has_its_own_day_s_caveats(store):
    lines = run("manifest", f"{WHOLE}..{DAY}", "--json", "--store", store).out.splitlines()
    found = [(one.get("caveats"), one["may_be_incomplete"]) for one in map(json.loads, lines)]
    assert found == [(None, False), ([CAVEAT], True)]


@pytest.mark.parametrize("ending", ["csv", "d4m", "mtx", "grb", "pcap", "pcapng"])
def test_an_export_has_its_caveats_beside_it_until_a_whole_day_replaces_it(store, tmp_path, ending):
    out, beside = tmp_path / f"day.{ending}", tmp_path / f"day.{ending}.caveats.txt"
    command = "packets" if "pcap" in ending else "export"
    run(command, DAY, "--out", out, "--store", store)
    assert beside.read_text() == f"{NOTE}\n  east 13:59:31-15:00:00\n"
    if command == "export":
        assert hypersum.read(out).caveats == [NOTE]
    run(command, WHOLE, "--out", out, "--store", store, code=int(ending == "pcap"))
    assert beside.exists() == (ending == "pcap")  # A pcap can't be told from a capture, and isn't replaced.


def test_parquet_holds_its_caveats_itself(store, tmp_path):
    run("export", DAY, "--out", out := tmp_path / "day.parquet", "--store", store)
    assert list(tmp_path.iterdir()) == [out] and hypersum.read(out).caveats == [NOTE]
    assert json.loads(pyarrow.parquet.read_schema(out).metadata[b"hypersum.gaps"]) == {DAY: CAVEAT["gaps"]}


@pytest.mark.parametrize(("first", "second"), [(DAY, WHOLE), (WHOLE, DAY)])
def test_a_failed_export_leaves_the_earlier_one_with_its_own_caveats(client, tmp_path, first, second):
    export(View.open(client, Selection.parse(first)), "csv", tmp_path / "day.csv")
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    with patch.object(View, "cells", side_effect=Unavailable("no node")), pytest.raises(Unavailable):
        export(View.open(client, Selection.parse(second)), "csv", tmp_path / "day.csv")
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_python_and_the_console_are_told(store):
    opened = hypersum.open(store)
    with pytest.warns(UserWarning, match=NOTE):
        day = opened.day(DAY)
    assert (day.caveats, day.hour(3).caveats, day.tap("west").caveats) == ([NOTE], [], [])
    with warnings.catch_warnings(action="error"):
        opened.day(DAY, tap="west")
    with console(store) as running:
        assert running.get("pin", day=DAY)[1]["caveats"] == [NOTE]
        assert running.get("filling", day=DAY)[1]["caveats"] == [NOTE]
        assert running.get("pin", day=DAY, hour="3")[1]["caveats"] == []


def test_only_the_reader_of_an_earlier_release_s_manifest_reads_the_receipts(client):
    manifest, chosen = client.manifest(DAY), Selection.parse(DAY)
    old = replace(manifest, gaps=None)
    with (
        patch.object(client, "part", side_effect=Unavailable("no node")),
        patch.dict(made._old_gaps, clear=True),
    ):
        assert View(client, chosen, {DAY: manifest}).caveats() == [NOTE]
        assert [caveat.kind for caveat in View(client, chosen, {DAY: old}).notes()] == ["unchecked"]
    assert View(client, chosen, {DAY: old}).caveats() == [NOTE]


def test_a_late_file_ends_the_caveat_and_a_tap_that_signs_off_with_nothing_has_one(store, client):
    day = "2026-03-10"
    send(client, day, "north", (0, 22))
    client.call(api.SignOff("south", day))
    client.publish(day)
    south = f"{day} may be incomplete: south has no file from 00:00:00 to 24:00:00 UTC"
    assert (
        run("top", day, "--store", store).err == f"{south}; north has no file from 21:59:31 to 24:00:00 UTC\n"
    )
    send(client, day, "north", (22, 24))
    client.publish(day)
    assert run("top", day, "--store", store).err == f"{south}\n"


def test_the_operator_s_word_allows_a_link_its_silences(start_cluster):
    path = start_cluster(1).client_file
    with Cluster(path) as client:
        send(client, DAY, "east", (0, 14), (15, 24))
        client.publish(DAY)

    def told_after(*options):
        run("tap", "add", "east", *options, "--store", path)
        return run("top", DAY, "--store", path).err.strip()

    assert told_after("--silence", "60m") == NOTE
    assert told_after("--silence", "2h") == told_after() == ""
    assert json.loads(run("tap", "list", "--json", "--store", path).out)[0]["silence_s"] == 7200
    assert told_after("--silence", "0") == NOTE
    for wrong in "5", "25h", "-1s", "soon":
        assert (
            "write 90s, 10m, 8h or 0"
            in run("tap", "add", "east", f"--silence={wrong}", "--store", path, code=1).err
        )


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    (tap := tmp_path_factory.mktemp("folder") / "east").mkdir()
    for hour in 3, 5:
        (tap / f"{hour}.pcap").write_bytes(capture(DAY, hour, hour + 1, 1))
    run("build", tap, "--out", tap.parent / "store", "--jobs", 1)
    return tap.parent / "store"


@pytest.mark.parametrize("words", [("stats", DAY), ("taps", DAY), ("days",)])
def test_a_folder_tells_of_the_files_that_it_lacks_before_between_and_after_its_own(folder, words):
    done = run(*words, "--json", "--store", folder)
    first = json.loads(done.out.strip("[]\n"))
    gaps = [[0, 3 * HOUR], [4 * HOUR - 29, 5 * HOUR], [6 * HOUR - 29, DAY_S]]
    assert [caveat["gaps"] for caveat in first["caveats"]] == [{"east": gaps}]
    assert "east has no file from 00:00:00 to 03:00:00" in done.err and first.get("gaps", gaps) == gaps


def test_the_hours_that_a_folder_has_get_no_caveat(folder):
    assert run("stats", DAY, "--hour", "3,5", "--store", folder).err == ""


def test_the_list_of_days_tells_of_each_days_gaps(start_cluster):
    path = start_cluster(1).client_file
    with Cluster(path) as client:
        send(client, DAY, "east", (0, 14), (15, 24))
        client.publish(DAY)
        assert run("days", "--store", path).err.strip() == NOTE
        send(client, DAY, "east", (14, 15))
        client.publish(DAY)
        assert run("days", "--store", path).err == ""


def test_the_list_of_days_waits_for_an_outage_only_once():
    source = Mock(**{"manifest.side_effect": Unavailable("no node answers")})
    published = [DayInfo(f"2026-03-{number:02}", 1, 5) for number in range(1, 31)]
    assert [
        caveat.kind for caveat in caveats_of_days(source, {one.day: one.version for one in published})
    ] == ["unchecked"] * 30
    assert source.manifest.call_count <= READERS


def told(gaps, *, version=1, unsigned=()):
    taps = dict.fromkeys(gaps, TapHours((1,) * 24, 1))
    manifest = Manifest(DAY, version, 0, 2.0**32, {}, (), taps, unsigned, {}, gaps=gaps, of_cluster=True)
    return made.caveats(None, Selection.parse(DAY), {DAY: manifest})


def test_400_taps_get_two_short_lines_and_all_are_in_the_structure():
    names = tuple(f"tap{n:03}" for n in range(400))
    gaps = {
        tap: tuple(Gap(at, at + 60 + n, 2, 16) for at in (0, HOUR, 2 * HOUR)) for n, tap in enumerate(names)
    }
    unsigned, gapped = told(gaps, unsigned=names)
    assert unsigned.text.endswith("tap009 and 390 more") and unsigned.taps == names == gapped.taps
    assert gapped.text.startswith(
        f"{DAY} may be incomplete: tap399 has no file of up to 2 of 16 observed writers from"
    )
    assert gapped.text.endswith(f"397 more taps have gaps. `hypersum taps {DAY}` lists them")
    assert len(gapped.text) < 500 and len(gapped.gaps["tap000"]) == 3


def test_what_a_filling_day_has_yet_to_receive_is_no_gap():
    [caveat] = told({"east": (Gap(60, 120, 1, 1), Gap(HOUR, DAY_S, 1, 1))}, version=0)
    assert caveat.gaps == {"east": [(60, 120)]}


def test_declared_capture_threads_get_no_warning_of_a_double_count(tmp_path):
    (tmp_path / "east").mkdir()
    for thread, hour in product(range(1, 5), range(3)):
        (tmp_path / f"east/{thread}-{hour}.pcap").write_bytes(capture(DAY, hour, hour + 1, thread))
    store = "--store", tmp_path / "store"
    assert run("build", tmp_path / "east", "--out", store[1], "--writers", 4).err == ""
    [gap] = run("taps", DAY, *store).err.splitlines()
    assert run("manifest", DAY, *store).err == f"{gap}\n" and gap.endswith(" to 24:00:00 UTC")


@pytest.mark.parametrize("command", ["build", "send"])
def test_a_tap_that_is_named_for_a_date_gets_one_note_of_the_option(store, tmp_path, command):
    for day in "2026-04-01", "2026-04-02":
        (folder := tmp_path / "north/dailylogs" / day).mkdir(parents=True)
        (folder / "log.pcap").write_bytes(capture(day, 0, 1, 1))
    words = (
        command,
        tmp_path / "north",
        *(("--store", store) if command == "send" else ("--out", tmp_path / "out")),
    )
    [line] = [line for line in run(*words).err.splitlines() if "--tap" in line]
    assert "its files count as the tap 2026-04-01" in line
    assert "--tap" not in run(*words, "--tap", "north").err


def test_a_generated_day_has_no_gap_though_its_bursts_fall_badly(tmp_path):
    traffic = Traffic("2027-01-04", 1000, taps=1, seed=1)
    write_files(traffic, plan_files(traffic), tmp_path / "taps", jobs=1)
    build([tmp_path / "taps"], tmp_path / "store", jobs=1)
    assert hypersum.open(tmp_path / "store").day(traffic.day).manifest.gaps == {}
