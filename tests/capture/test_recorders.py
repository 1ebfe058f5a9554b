"""Files of recorders that can't be counted are refused by name."""

import struct
import subprocess
import sys

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.capture import records
from hypersum.errors import HypersumError
from hypersum.periods import day_of
from tests.capture import forms
from tests.capture.counting import outcome
from tests.capture.forms import COMPRESSORS, NOON, pcap
from tests.support.analysis.commands import read
from tests.support.capture.endings import FRAME, agreed


def test_stenographers_blocks_are_refused_by_name():
    """A block's header and then a packet's, as Linux fills a TPACKET_V3 ring."""
    block = struct.pack("<6IQ4I", 2, 48, 1, 1, 48, 130 + len(FRAME), 1, NOON, 0, NOON, 0)
    packet = struct.pack("<6I2H", 0, NOON, 0, len(FRAME), len(FRAME), 1, 82, 96).ljust(82, b"\0")
    data = (block + packet + FRAME).ljust(4096, b"\0")
    assert "Stenographer" in agreed(data, 1001) and "`stenoread`" in outcome(COMPRESSORS["gzip"](data))


@pytest.mark.parametrize("magic", [b"RTSS", b"GMBU"])
def test_both_versions_of_network_monitor_are_refused_by_name(magic):
    assert "Network Monitor" in outcome(magic.ljust(600, b"\0"))


def netsniff_cooked(order="<"):
    """Its link type says cooked, but each frame starts at its IP header."""
    record = struct.pack(order + "4I", NOON, 0, *[len(FRAME) - 14] * 2) + bytes(8) + FRAME[14:]
    return pcap([], 113, order=order, magic=0xA1E2CB12) + record * 3


@pytest.mark.parametrize("order", "<>")
def test_a_new_file_of_netsniffs_cooked_records_is_refused_by_name(tmp_path, order):
    (path := tmp_path / "a.pcap").write_bytes(netsniff_cooked(order))
    found = subprocess.run(
        [sys.executable, "-m", "hypersum", "build", path, "--out", tmp_path / "store"], capture_output=True
    )
    assert found.returncode == 1 and b"netsniff-ng's own format with cooked headers" in found.stderr


def test_a_cluster_refuses_it_too(cluster):
    with open_source(cluster.client_file) as client, pytest.raises(HypersumError, match="netsniff-ng"):
        client.upload("east", "a.pcap.gz", COMPRESSORS["gzip"](netsniff_cooked()))


def test_one_that_was_stored_is_still_read_as_it_was(tmp_path, monkeypatch):
    (path := tmp_path / "a.pcap").write_bytes(netsniff_cooked())
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(records, "misread_form", lambda *_: "")
        build([path], store := tmp_path / "store", jobs=1)
    day = day_of(NOON // 3600)
    assert read(store, f"verify {day} --deep")["recounted"] == 1
    assert [(row["src"], row["packets"]) for row in read(store, f"drill {day} --by src")] == [
        ("unaddressed", 3)
    ]


def with_a_sliced_packet_of_no_wire_length(source, place):
    packet = forms.ip(source, source, bytes(1000))
    frame, sound = forms.ethernet(packet)[:70], [(NOON, forms.ethernet(forms.ip("10.0.0.1", "10.0.0.2")))]
    record = struct.pack("<4I", NOON, 0, len(frame), 0) + frame
    return forms.pcap(sound * place) + record + forms.pcap(sound * (2 - place))[24:]


@pytest.mark.parametrize("place", range(3))
@pytest.mark.parametrize("source", ["10.0.0.9", "2001:db8::9"])
def test_a_sliced_packet_without_a_wire_length_is_no_filler(cluster, source, place):
    with open_source(cluster.client_file) as client, pytest.raises(HypersumError, match="wire length of 0"):
        client.upload("east", "a.pcap", with_a_sliced_packet_of_no_wire_length(source, place))


def test_a_stored_file_with_such_a_packet_is_still_read_as_it_was(tmp_path, monkeypatch):
    (path := tmp_path / "a.pcap").write_bytes(with_a_sliced_packet_of_no_wire_length("10.0.0.9", 1))
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(records, "_NO_WIRE_LENGTH", "")
        build([path], store := tmp_path / "store", jobs=1)
    day = day_of(NOON // 3600)
    assert read(store, f"verify {day} --deep")["recounted"] == 1
    assert [(row["src"], row["packets"]) for row in read(store, f"drill {day} --by src")] == [("10.0.0.1", 2)]
