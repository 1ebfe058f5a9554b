"""A day without its retracted files is just what its other files give."""

import gzip
import shutil
from collections import Counter
from unittest.mock import patch

import pytest

import hypersum
from hypersum.build import build, delete, rebuild
from hypersum.errors import Copy, HypersumError, NotFound, Refused
from hypersum.plan.bands import Shape
from hypersum.store.index import DayIndex
from tests.capture import forms, wire
from tests.client.commands import Traffic, cells_of, json_lines, run, write
from tests.releases import stores
from tests.releases.archives import unpack
from tests.site.archives import is_sound, view
from tests.support.capture import columns

DAY, NEXT = "2026-08-01", "2026-08-02"
RIGHT, WRONG, OTHER = (Traffic(DAY, 300, seed) for seed in (1, 2, 3))


class Folder:
    def __init__(self, path):
        self.path, self.out = path, path / "out"

    def add(self, name, data, **options):
        return build([write(self.path / name, data)], self.out, jobs=1, **options)

    def retract(self, days=DAY, **options):
        return hypersum.open(self.out).retract(days, **options)

    def holds(self, cells, day=DAY):
        return cells_of(self.out, day) == cells and is_sound(self.out, day)

    def notes(self):
        return [note.text for note in view(self.out, DAY).notes() if note.kind == "retracted"]


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    files = {"east/right.pcap": RIGHT, "west/wrong.pcap": WRONG}
    build([write(tmp_path / name, one.pcap()) for name, one in files.items()], folder.out, jobs=1)
    return folder


def test_the_command_publishes_a_version_that_says_what_went(folder):
    store = "--store", folder.out
    assert (
        "would retract 1 file with 300 packets" in run("retract", DAY, "--tap=west", "--dry-run", *store).out
    )
    assert folder.holds(RIGHT.cells() + WRONG.cells())
    (folder.path / "west/wrong.pcap").unlink()  # It isn't needed.
    assert "published as version 2" in run("retract", DAY, "--file", "wrong.pcap", *store).out
    assert "had already retracted" in run("retract", DAY, "--file", "wrong.pcap", *store).out
    [shown] = json_lines(run("manifest", DAY, "--json", *store))
    assert (shown["version"], shown["taps"]) == (2, {"east": 300})
    assert [(one["tap"], one["name"], one["packets"]) for one in shown["retracted"]] == [
        ("west", "wrong.pcap", 300)
    ]
    assert "leaves out 1 retracted file of 300 packets: west/wrong.pcap" in run("top", DAY, *store).err
    [report] = json_lines(run("verify", DAY, "--deep", "--json", *store))
    assert report["bytes"] == sum(len(frame) for _, frame in RIGHT.packets) and report["recounted"] == 1
    assert folder.holds(RIGHT.cells())


def test_a_retracted_file_stays_out_until_that_is_undone(folder):
    folder.retract(tap="west")
    for step in lambda: None, lambda: rebuild(folder.out, DAY), lambda: delete(folder.out, DAY, DAY):
        step()
        folder.add("east/right.pcap", RIGHT.pcap())
        again = folder.add("west/renamed.pcap.gz", gzip.compress(WRONG.pcap()), separate=True)
        assert [type(one) for one in again.copies] == [Copy] and not again.refused
        assert folder.holds(RIGHT.cells()) and folder.notes()
    folder.retract(file="wrong.pcap", undo=True)
    folder.add("west/wrong.pcap", WRONG.pcap())
    assert folder.holds(RIGHT.cells() + WRONG.cells()) and not folder.notes()
    folder.retract(file="wrong.pcap")
    assert folder.holds(RIGHT.cells())


@pytest.mark.parametrize(
    ("name", "right", "count"),
    [("north/wrong.pcap", WRONG, 300), ("west/wrong.pcap", OTHER, 300), ("west/cut.pcap", WRONG, 200)],
    ids=["under its true tap", "under the same name", "with its beginning"],
)
def test_the_right_file_can_then_be_sent(folder, name, right, count):
    folder.retract(file="west/wrong.pcap")
    folder.add(name, right.pcap(count))
    assert folder.holds(RIGHT.cells() + right.cells(count)) and folder.notes()


@pytest.mark.parametrize("first", [50, 150])
def test_all_its_readings_go_and_it_does_not_come_back_by_growing(folder, first):
    for name, data in [("x.pcap", OTHER.pcap(first)), ("x.pcap.gz", gzip.compress(OTHER.pcap(200)))]:
        folder.add(f"north/{name}", data)
    [done] = folder.retract(file="x.pcap")
    assert [one.packets for one in done.files] == [200]
    for count in 120, 300:
        assert [type(one) for one in folder.add("north/x.pcap", OTHER.pcap(count)).refused] == [Refused]
    assert folder.holds(RIGHT.cells() + WRONG.cells())


@pytest.mark.parametrize("count", [1, 50, 100, 150, 299])
def test_it_does_not_come_back_by_growing_under_another_name(folder, count):
    folder.add("north/x.pcap.open", OTHER.pcap(count))
    folder.retract(tap="north")
    [refusal] = folder.add("north/y.pcap", OTHER.pcap(), separate=True).refused
    assert "all the packets of x.pcap.open" in str(refusal) and "--undo" in str(refusal)
    assert folder.holds(RIGHT.cells() + WRONG.cells())
    folder.retract(tap="north", undo=True)
    folder.add("north/y.pcap", OTHER.pcap())
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells())


def test_a_longer_file_counts_if_it_parts_from_the_retracted_one_or_adds_none_of_it(folder):
    folder.add("north/x.pcap", forms.pcap(OTHER.packets[:150] + RIGHT.packets[150:160]), separate=True)
    folder.retract(tap="north")
    folder.add("north/y.pcap", OTHER.pcap(200))
    folder.add("north/z.pcap", OTHER.pcap(250))
    folder.retract(file="y.pcap")
    folder.add("north/z.pcap", OTHER.pcap())
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells())


def test_an_early_reading_that_has_come_back_under_another_name_can_go_again(folder):
    for count in 150, 300:
        folder.add("north/x.pcap", OTHER.pcap(count))
    folder.retract(file="x.pcap")
    folder.add("north/y.pcap", OTHER.pcap(150))
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells(150))
    folder.retract(file="y.pcap")
    assert folder.holds(RIGHT.cells() + WRONG.cells())


@pytest.mark.parametrize("count", [50, 300])
def test_a_file_that_another_tap_has_sent_too_goes_only_on_the_operators_word(folder, count):
    for name in "wrong/x.pcap", "wrong/again.pcap", "true/y.pcap":
        folder.add(name, OTHER.pcap(count))
    for options in {"dry_run": True}, {}:
        with pytest.raises(HypersumError, match=r"lose true/y\.pcap, which"):
            folder.retract(tap="wrong", **options)
    folder.retract(tap="west")
    assert folder.holds(RIGHT.cells() + OTHER.cells(count))
    run("retract", DAY, "--tap=wrong", "--equal-too", "--store", folder.out)
    assert folder.holds(RIGHT.cells())
    folder.add("true/y.pcap", OTHER.pcap(count))
    assert folder.holds(RIGHT.cells() + OTHER.cells(count))


@pytest.mark.parametrize("has_grown", [False, True])
@pytest.mark.parametrize("release", ["0.9.0", "0.10.0"])
def test_what_an_earlier_release_took_goes_only_on_the_operators_word(
    tmp_path, monkeypatch, release, has_grown
):
    monkeypatch.chdir(tmp_path)
    unpack(release)
    if has_grown:
        run("build", "captures/north/grown.pcap", "--out", "build")
    store, tap = hypersum.open("build"), min(view("build", stores.DAY).manifests[stores.DAY].taps)
    with pytest.raises(HypersumError, match=r"from a release before 0\.11\.0.*--equal-too"):
        store.retract(stores.DAY, tap=tap)
    store.retract(stores.DAY, tap=tap, equal_too=True)
    assert tap not in view("build", stores.DAY).manifests[stores.DAY].taps


@pytest.mark.parametrize("release", ["0.1.0", "0.4.0"])
def test_a_file_of_the_first_format_stays_out_too(tmp_path, monkeypatch, release):
    monkeypatch.chdir(tmp_path)
    unpack(release)
    folder, data = Folder(tmp_path), (tmp_path / "captures/north/first.pcap").read_bytes()
    folder.out = tmp_path / "build"
    (tmp_path / "captures/north/first.pcap").unlink()  # So the migration can't give it a new identity.
    folder.add("east/right.pcap", RIGHT.pcap())
    whole = cells_of("build", stores.DAY)
    folder.retract(stores.DAY, file="first.pcap", equal_too=True)
    assert (less := cells_of("build", stores.DAY)) != whole
    again = folder.add("north/again.pcap", data)
    assert "has been retracted" in str([*again.refused, *again.copies]) and folder.holds(less, stores.DAY)
    folder.retract(stores.DAY, file="first.pcap", undo=True)
    folder.add("north/again.pcap", data)
    assert folder.holds(whole, stores.DAY)


def test_a_file_that_was_counted_without_its_table_needs_no_such_word(tmp_path):
    folder = Folder(tmp_path)
    for name, one in ("east/a.pcap", RIGHT), ("west/b.pcap", WRONG):
        folder.add(name, one.pcap(), packets_only=True)
    folder.retract(tap="west")
    assert folder.holds(RIGHT.cells())


def test_a_deleted_day_forgets_which_taps_sent_equal_files(folder):
    folder.add("north/x.pcap", WRONG.pcap())
    delete(folder.out, DAY, DAY)
    folder.add("west/wrong.pcap", WRONG.pcap()), folder.add("east/right.pcap", RIGHT.pcap())
    folder.retract(tap="west")
    assert folder.holds(RIGHT.cells())


@pytest.mark.parametrize("shared", [50, 150])
@pytest.mark.parametrize("gone", ["early", "whole"])
def test_a_file_that_shares_its_beginning_stays_whole(folder, shared, gone):
    counts = {"early": shared, "whole": 300}
    for tap, count in counts.items():
        folder.add(f"{tap}/x.pcap", OTHER.pcap(count))
    [done], [stays] = folder.retract(tap=gone), counts.keys() - {gone}
    assert done.files[0].shares_with == (f"{stays}/x.pcap",)
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells(counts[stays]))
    assert sum(view(folder.out, DAY).manifests[DAY].taps[stays].packets) == counts[stays]


@pytest.mark.parametrize("has_early_reading", [False, True])
def test_a_spoiled_file_goes_without_the_sound_one_of_its_name(folder, has_early_reading):
    acks, spoiled = [], forms.pcap(OTHER.packets[:200] + Traffic(DAY, 350, 7).packets[200:])
    for data in [OTHER.pcap(150)] * has_early_reading + [spoiled, OTHER.pcap()]:
        folder.add(f"{len(acks)}/x.pcap", data, tap="north", on_file=acks.append, separate=True)
    with pytest.raises(HypersumError, match="2 files are called"):
        folder.retract(file="x.pcap")
    folder.retract(file=acks[-2].receipt)
    assert not folder.add("north/x.pcap", OTHER.pcap()).refused and folder.add("north/x.pcap", spoiled).copies
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells()) and "leaves out" in folder.notes()[0]
    folder.retract(file="x.pcap")
    assert folder.holds(RIGHT.cells() + WRONG.cells())


def test_a_merge_takes_the_place_of_its_part_as_the_refusal_says(folder):
    merge = forms.pcap(sorted(WRONG.packets + OTHER.packets, key=lambda packet: packet[0]))
    [refusal] = folder.add("west/merge.pcap", merge).refused
    assert "hypersum retract DAYS --file RECEIPT" in str(refusal)
    folder.retract(file=str(refusal).partition("(receipt ")[2].partition(")")[0])
    folder.add("west/merge.pcap", merge)
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells())


def test_a_copy_that_was_turned_away_for_it_counts_when_it_is_sent_again(folder):
    part = forms.pcap(WRONG.packets[100:250])
    assert folder.add("west/part.pcap", part).copies
    folder.retract(file="wrong.pcap")
    folder.add("west/part.pcap", part)
    assert folder.holds(RIGHT.cells() + Counter(WRONG.keys[100:250]))


def test_a_file_across_midnight_goes_from_the_days_that_are_named(folder):
    later, store = Traffic(NEXT, 200, 4), ("--store", folder.out)
    folder.add("north/x.pcap", both := forms.pcap(OTHER.packets + later.packets))
    assert "--yes" in run("retract", f"{DAY}..{NEXT}", "--tap=north", *store, code=1).err
    assert f"leaves {NEXT} alone" in run("retract", DAY, "--tap=north", *store).err
    assert folder.holds(RIGHT.cells() + WRONG.cells()) and folder.holds(later.cells(), NEXT)
    folder.retract(f"{DAY}..{NEXT}", file="x.pcap")
    assert folder.holds(Counter(), NEXT)
    run("tap", "retire", "east", "west", *store)  # Or the later day would miss them.
    for words in (
        ["top"],
        ["stats"],
        ["hunt"],
        ["taps"],
        ["query"],
        ["export", "--out", folder.path / "x.csv"],
    ):
        run(*words, NEXT, *store)
    folder.retract(f"{DAY}..{NEXT}", file="x.pcap", undo=True)
    folder.add("north/x.pcap", both)
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells()) and folder.holds(later.cells(), NEXT)


@pytest.mark.parametrize("shape", [Shape(), Shape(tile_cells=300)], ids=["one tile", "many"])
def test_a_tap_goes_by_the_table_once_the_files_have_gone(tmp_path, shape):
    """Every column is then as in a folder that never had the tap."""
    files = {tap: wire.pcap(columns.traffic(2000, seed)) for seed, tap in enumerate(["a", "b", "c", "d"])}
    paths = {tap: write(tmp_path / f"in/{tap}/x.pcap", data) for tap, data in files.items()}
    for name, taps in ("out", "abcd"), ("right", "ad"):
        [info] = build([paths[tap] for tap in taps], tmp_path / name, jobs=1, shape=shape).days
    shutil.rmtree(tmp_path / "in")
    for tap in "bc":
        hypersum.open(tmp_path / "out").retract(info.day, tap=tap)
    assert cells_of(tmp_path / "out", info.day) == cells_of(tmp_path / "right", info.day)
    for words in ["query", "--bytes", "--opens", "--by-service", "--by-tap"], ["minutes", "--by=tap,dst"]:
        got, right = (run(*words, info.day, "--store", tmp_path / name).out for name in ("out", "right"))
        assert sorted(got.splitlines()) == sorted(right.splitlines()) and len(right) > 1000
    assert is_sound(tmp_path / "out", info.day)
    build([write(paths["b"].with_name("y.pcap"), files["c"])], tmp_path / "out", jobs=1)
    assert (
        is_sound(tmp_path / "out", info.day) and view(tmp_path / "out", info.day).manifests[info.day].is_whole
    )


def test_bad_names_change_nothing(folder):
    folder.add("north/wrong.pcap", OTHER.pcap())
    for kind, options in [
        (HypersumError, {}),
        (HypersumError, {"file": "wrong.pcap"}),
        (NotFound, {"file": ["right.pcap", "nothing.pcap"]}),
        (NotFound, {"file": ""}),
        (NotFound, {"tap": ["east", "south"]}),
        (NotFound, {"tap": "east", "file": "wrong.pcap"}),
        (NotFound, {"tap": "east", "undo": True}),
        (NotFound, {"days": NEXT, "tap": "east"}),
    ]:
        with pytest.raises(HypersumError) as caught:
            folder.retract(**options)
        assert caught.type is kind
    assert folder.holds(RIGHT.cells() + WRONG.cells() + OTHER.cells())
    folder.retract(file=folder.path / "north/wrong.pcap")
    assert folder.holds(RIGHT.cells() + WRONG.cells())


@pytest.mark.parametrize("mishap", ["another file has gone", "it dies"])
def test_a_retraction_that_fails_leaves_no_trace(folder, mishap):
    if mishap == "it dies":
        with patch.object(DayIndex, "point", side_effect=SystemExit), pytest.raises(SystemExit):
            folder.retract(tap="west")
    else:
        folder.add("west/other.pcap", forms.pcap(Traffic(DAY, 1, 9).packets))
        shutil.rmtree(folder.path / "east")
        with pytest.raises(HypersumError, match="east/right"):
            folder.retract(file="wrong.pcap")
        folder.add("east/right.pcap", RIGHT.pcap())
        folder.retract(file="other.pcap")
    assert not folder.add("west/wrong.pcap", WRONG.pcap()).copies
    folder.add("east/right.pcap", RIGHT.pcap())
    assert folder.holds(RIGHT.cells() + WRONG.cells()) and "wrong" not in str(folder.notes())
    folder.retract(tap="west")
    assert folder.holds(RIGHT.cells())


def test_a_repeated_command_does_not_take_the_right_file_of_that_name(folder):
    folder.retract(file="wrong.pcap")
    folder.add("east/wrong.pcap", OTHER.pcap())
    with pytest.raises(HypersumError, match=r"2 files are called 'wrong\.pcap'"):
        folder.retract(file="wrong.pcap")
    assert folder.holds(RIGHT.cells() + OTHER.cells())
    folder.retract(file="east/wrong.pcap")
    assert folder.holds(RIGHT.cells())


def test_nor_one_that_has_come_at_the_same_path(folder):
    folder.add("incoming/1.pcap", OTHER.pcap(), tap="wrong")
    path = str(folder.path / "incoming/1.pcap")
    assert [one.is_repeated for _ in range(2) for one in folder.retract(file=path)] == [False, True]
    folder.add("incoming/1.pcap", (right := Traffic(DAY, 300, 5)).pcap(), tap="right")
    with pytest.raises(HypersumError, match="2 files are called"):
        folder.retract(file=path)
    assert folder.holds(RIGHT.cells() + WRONG.cells() + right.cells())


def test_a_file_that_one_day_has_retracted_is_not_passed_over_while_another_lacks_it(folder):
    later = Traffic(NEXT, 200, 4)
    folder.add("north/x.pcap", data := OTHER.pcap() + later.pcap()[24:])
    folder.retract(NEXT, tap="north")
    again = folder.add("north/x.pcap", data)
    assert again.copies and not again.refused
    delete(folder.out, DAY, DAY)
    again = folder.add("north/x.pcap", data)
    assert not again.copies and f"{DAY} lacks its packets" in str(again.refused)
    folder.retract(NEXT, tap="north", undo=True)
    folder.add("north/x.pcap", data)
    folder.retract(NEXT, tap="north")
    assert folder.holds(OTHER.cells()) and folder.holds(Counter(), NEXT)
