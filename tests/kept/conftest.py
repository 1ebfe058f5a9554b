from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.analysis.reader import measured
from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.periods import DAY_S
from hypersum.plan.table import lacking
from hypersum.protocol import api
from tests.capture.forms import COMPRESSORS
from tests.kept import traffic
from tests.kept.traffic import DAY, NEXT_DAY

FILES = traffic.files(3000)


def write(folder):
    for number, ((tap, name), packets) in enumerate(FILES.items()):
        (folder / tap).mkdir(parents=True, exist_ok=True)
        compress = [COMPRESSORS["zstd"], COMPRESSORS["gzip"], bytes][number % 3]
        (folder / tap / name).write_bytes(compress(traffic.pcap(packets)))
    return folder


def fill(nodes, folder):
    """One file is first sent in part, so that its receipt starts in the middle of a piece."""
    with open_source(nodes.client_file) as cluster, patch("hypersum.protocol.cutting.PIECE_BYTES", 2**14):
        cluster.upload("west", "x.pcap", traffic.pcap(FILES["west", "x.pcap"][:1234]))
        for path in sorted(write(folder).glob("*/*")):
            cluster.upload(path.parent.name, path.name, path)
        # A few hours are all that these taps saw, so their answers are those of a folder, with no caveat.
        cluster.call(api.SetTap("east", listed=False, others=("west",), silence_s=DAY_S))
        for day in DAY, NEXT_DAY:
            cluster.publish(day)
            measured.wait_for(
                cluster, cluster.manifest(day), may_move=False
            )  # Answers then have their bytes.
    return nodes.client_file


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    build([write((root := tmp_path_factory.mktemp("kept")) / "in")], root / "store", jobs=1)
    return root / "store"


@pytest.fixture(scope="module")
def nodes(start_module_cluster, tmp_path_factory):
    return fill(start_module_cluster(6), tmp_path_factory.mktemp("kept"))


@pytest.fixture(scope="module", params=["folder", "nodes"])
def store(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def older_days(monkeypatch):
    """Have this process take every day to lack a table, so that it counts a tap's packets again."""
    monkeypatch.setattr(
        measured, "lacking", lambda manifest: lacking(replace(manifest, table=None, measured=None))
    )
