"""The truth about a table must agree with what is counted in the files, and notice any wrong field."""

import io

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.capture.census import ONLY_TABLE
from hypersum.capture.pieces import count_piece
from hypersum.errors import InvariantError
from hypersum.generate.flows import Network
from hypersum.generate.folder import path_of
from hypersum.generate.lifelike import day as lifelike
from hypersum.generate.lifelike.site import Site
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.matrix.keys import TABLE_SECTIONS
from hypersum.matrix.tile import decode
from tests.support.generate.table_truth import BY_SOURCE, TableTruth, lifelike_table_truth_of, table_truth_of

TRAFFIC = Traffic("2027-01-04", 60_000, taps=2, flood=(0, 90), file_packets=15_000)


def leaves_of(data):
    made = []
    count_piece(io.BytesIO(data), None, last=True, on_leaf=made.append, sample_stride=4096, kinds=ONLY_TABLE)
    return [cells for leaf in made for cells in decode(leaf.data)]


def held(chunks_by_tap):
    found = TableTruth()
    for tap, chunks in chunks_by_tap:
        found.add(TableTruth.of_cells(chunks, [tap]))  # A leaf's tap 0 takes the last name.
    return found


@pytest.fixture(scope="module")
def day():
    network, files = Network(TRAFFIC), plan_files(TRAFFIC)
    return table_truth_of(network, files), [
        (one.tap, leaves_of(b"".join(stream(network, one)))) for one in files
    ]


def test_a_backbones_files_hold_their_truth_and_have_handshakes(day):
    truth, chunks = day
    truth.require(held(chunks))
    packets, _, opens, accepts = np.sum([sums[:4] for sums in truth.sums[BY_SOURCE].values()], axis=0)
    assert packets == TRAFFIC.packets and 0 < accepts < opens < packets / 2


def test_so_do_a_lifelike_days(tmp_path):
    site = Site(TRAFFIC.day, 10**6)
    files = [one._replace(slots=one.slots[40:44]) for one in lifelike.plan_files(site)[:2]]
    for file in files:
        lifelike.write_file(site, tmp_path, Compression.ZSTD, file)
    found = held((file.tap, leaves_of(path_of(tmp_path, file).read_bytes())) for file in files)
    assert found.sums and found == lifelike_table_truth_of(site, files)


@pytest.mark.parametrize("section", TABLE_SECTIONS)
def test_a_wrong_time_or_value_is_noticed(day, section):
    truth, chunks = day
    tap, cells = next((tap, cells) for tap, own in chunks for cells in own if cells.section == section)
    keys, more = cells.keys.copy(), cells.more.copy()
    keys[0, -1] ^= np.uint64(1)
    more[0, 2] += np.uint64(1)
    for wrong in replace(cells, keys=keys), replace(cells, more=more):
        with pytest.raises(InvariantError, match=tap):
            truth.require(
                held((name, [wrong if one is cells else one for one in own]) for name, own in chunks)
            )
