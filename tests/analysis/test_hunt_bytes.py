"""A finding's bytes are those of its own ends and hours, as they were on the wire."""

import struct
from ipaddress import ip_address

import pytest

from hypersum.build import build
from hypersum.periods import start_s
from tests.support.analysis.commands import read, run
from tests.support.analysis.following import DAY


def packets(hour, src, dst, ports, size, count=1):
    ends, tcp = ip_address(src).packed + ip_address(dst).packed, struct.pack(">HH8xB7x", *ports, 5 << 4)
    if len(ends) == 8:
        head = b"\x08\x00" + struct.pack(">BBHIBBH", 0x45, 0, size - 14, 0, 64, 6, 0)
    else:
        head = b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, size - 54, 6, 64)
    frame = bytes(12) + head + ends + tcp
    return (struct.pack("<IIII", start_s(DAY) + 3600 * hour, 0, len(frame), size) + frame) * count


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    hours = [[packets(h, "10.0.0.1", "10.9.9.9", (50_000, 25), 100, 300 + 37 * h)] for h in range(24)]
    for host, sink, other in (
        ("10.3.0.1", "192.0.2.96", "192.0.9.1"),
        ("fd00::1", "2001:db8::9", "2001:db9::"),
    ):
        hours[9] += [
            packets(9, host, sink, (50_000, 443), 1514, 8000),
            packets(9, sink, host, (443, 50_000), 80, 400),
            packets(9, host, other, (50_000, 53), 90, 7),
        ]
        hours[15].append(packets(15, host, sink, (50_000, 22), 200, 3))
    hours[4] += (packets(4, f"20.{n}.0.1", "10.1.1.80", (50_000, 80), 60) for n in range(250))
    hours[20].append(packets(20, "20.0.0.1", "10.1.1.80", (50_000, 80), 999))
    folder = tmp_path_factory.mktemp("bytes")
    header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 96, 1)
    (folder / "day.pcap").write_bytes(header + b"".join(map(b"".join, hours)))
    build([folder / "day.pcap"], folder / "store", jobs=1)
    return folder / "store"


def test_uploads_and_a_flood_show_their_bytes_and_services(store):
    fields = "kind", "address", "sent_bytes", "received_bytes", "services"
    assert sorted(
        tuple(map(found.get, fields)) for found in read(store, f"hunt {DAY}") if found["kind"] != "largest"
    ) == [
        ("flood", "10.1.1.80", 0, 250 * 60, ["tcp/80"]),
        ("transfer", "10.3.0.1", 8000 * 1514, 400 * 80, ["tcp/443"]),
        ("transfer", "fd00::1", 8000 * 1514, 400 * 80, ["tcp/443"]),
    ]
    line = "sent 12,112,000 bytes and received 32,000; services: tcp/443;"
    assert line in run(store, f"hunt {DAY}").stdout
