"""A hunt takes its options at their word."""

import errno
import os
from contextlib import closing
from hashlib import sha256
from pathlib import Path
from unittest.mock import Mock

import pytest

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.site_files import SiteFiles
from hypersum.analysis.shared.addresses import Addresses
from tests.analysis.stores import publish
from tests.support.analysis.commands import run

DAY, WATCHED = "2026-03-02", "203.0.113.9"


def test_a_watched_address_is_no_file_s_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in WATCHED, "feed.txt":
        (tmp_path / name).write_text("10.5.0.1\n")
    assert SiteFiles(watch=[WATCHED]).site.watch == Addresses.parse([WATCHED])
    assert SiteFiles(watch=["feed.txt"]).site.watch == Addresses.parse(["10.5.0.1"])


def test_each_set_of_options_has_its_own_state_and_begins_with_that_of_0_7(tmp_path, monkeypatch):
    def one_turn(follower):
        with closing(follower):
            follower.turn()
            follower._collect(60)

    def reports(options):
        return "contact" in run(store, f"hunt {DAY} --follow --watch {WATCHED} {options}").stdout

    monkeypatch.setattr(Follower, "run", one_turn)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    store = publish(tmp_path, {(DAY, 1): {("10.1.0.1", WATCHED): 9}})
    (known := tmp_path / "known").touch()
    sets = ["", "--home 10.1.0.0/16", "--home 10.0.0.0/8", "--all", f"--known {known}"]
    assert [reports(options) for options in sets * 2] == [True] * 5 + [False] * 5

    identity = [str(store.resolve()), DAY, None, [], 7, None, [WATCHED]]
    old = tmp_path / f"hypersum/hunt-{sha256(repr(identity).encode()).hexdigest()[:16]}.sqlite"
    assert reports(f"--state {old}") and not reports("--home 10.1.0.0/24")


@pytest.mark.parametrize(("option", "line"), [("watch", "{}"), ("known", "scan,{}")])
def test_a_file_is_read_again_after_a_read_error_though_it_has_not_changed(
    tmp_path, monkeypatch, option, line
):
    (path := tmp_path / "list").write_text(line.format("10.5.0.1"))
    given, notes = {option: path if option == "known" else [f"@{path}"]}, []
    files = SiteFiles(**given, on_note=notes.append)
    before = files.current()
    path.write_text(line.format("10.5.0.2"))
    os.utime(path, (0, 0))
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        assert files.current() is files.current() is before and len(notes) == 1
    assert getattr(files.current(), option) == getattr(SiteFiles(**given).site, option)
