"""A copy of a firewall's log has its attributes in the copy's byte order."""

import struct

import pytest

from hypersum.build import build
from hypersum.periods import start_s
from tests.analysis.stores import frame
from tests.kept.traffic import DAY
from tests.support.analysis.commands import run


def logged(order):
    packet = frame("10.0.0.1", "10.9.9.9")[14:]
    prefix = struct.pack(f"{order}HH", 7, 10) + b"ab\0\0"
    return b"\2\0\0\0" + prefix + struct.pack(f"{order}HH", 4 + len(packet), 9) + packet


@pytest.mark.parametrize("order", "<>")
def test_nflog_is_copied_little_endian(tmp_path, order):
    size = len(logged(order))
    head = struct.pack(f"{order}IHHiIII4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 239, start_s(DAY), 0, size, size)
    (path := tmp_path / "log.pcap").write_bytes(head + logged(order))
    build([path], tmp_path / "store", jobs=1)
    assert logged("<") in run(tmp_path / "store", f"packets {DAY} --src 10.0.0.1 --out -").stdout_bytes
