"""The state folder that release 0.10.0's watcher really wrote is taken over: see `watcher_notes.py`."""

import json
import shutil
import sqlite3
import tarfile
from base64 import b64encode
from contextlib import closing
from pathlib import Path

import pytest

from hypersum.tap import state
from hypersum.tap.disk.facts import IDLE_S, digest_of
from hypersum.tap.disk.listing import POSTS
from tests.client.commands import write
from tests.releases.watcher_notes import LEFT, LOST, SENT
from tests.support.client.notes import damage
from tests.support.client.watcher import MONDAY, Tap


@pytest.fixture
def tap(tmp_path, monkeypatch):
    """Only the names of the cluster and the folder are changed."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "before"))
    (tap := Tap(tmp_path / "east")).watcher.close()
    shutil.rmtree(tap.folder / POSTS)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    tap.add("a.pcap", SENT)
    tap.add("c.pcap", LEFT)

    def moved(data):
        for name in "", "a.pcap", "b.pcap", "c.pcap":
            old, new = (b'"%s"' % b64encode(bytes(one / name)) for one in (Path("/mnt/east"), tap.folder))
            data = data and data.replace(old, new)
        return data

    with tarfile.open(Path(__file__).with_name("watcher-ledger-0.10.0.tar.xz")) as tar:
        files = {Path(one.name): tar.extractfile(one).read() for one in tar if one.isfile()}
    [cluster] = {name.name.split("-")[1] for name in files if name.name.startswith("cluster-")}
    for name, data in files.items():
        path = write(state.state_folder() / name.name.replace(cluster, state.cluster_of(tap.config)), data)
        if path.suffix == ".holds":
            rows = moved(data.partition(b"\n")[2])
            path.write_bytes(digest_of(rows).encode() + b"\n" + rows)
        elif path.suffix == ".json":
            path.write_text(
                json.dumps(json.loads(moved(data)) | {"places": [*state.places_of([tap.folder])]})
            )
        elif path.suffix == ".sqlite":
            with closing(sqlite3.connect(path)) as db, db:
                db.create_function("moved", 1, moved)
                db.execute("UPDATE rows SET value = moved(value)")
    yield tap
    tap.watcher.close()


def signs_off(tap):
    tap.restart()
    tap.wait()
    tap.wait(3 * IDLE_S)
    return tap.signed == [("east", MONDAY)]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_its_lost_file_holds_the_day_until_it_is_back(tap, is_damaged):
    if is_damaged:
        damage(state.ledger_path(state.cluster_of(tap.config), "east"), 100)
    assert not signs_off(tap) and "b.pcap was removed" in tap.notes[-1] and ("c.pcap", 600) in tap.sent
    assert any("files are sent again" in note for note in tap.notes) == is_damaged
    tap.add("found.pcap", LOST)
    assert signs_off(tap) and len(list(state.claims())) == 1


def test_its_claim_keeps_the_files_from_another_clusters_watcher(tap):
    tap.config = type(tap.config)((), "other", "another cluster")
    tap.restart(remove_sent=True)
    tap.wait()
    assert tap.names() == ["a.pcap", "c.pcap"] and len(tap.sent) == 2 and "--take-over" in str(tap.notes)
