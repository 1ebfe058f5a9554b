"""A tap's steady stream of UDP packets, of which any range can be written as a file."""

import struct
from datetime import UTC, datetime

import numpy as np


def write(path, day, numbers, step_us, tick_us=1, late_us=0):
    """Packet n comes n steps after the day's beginning, and is stamped with the clock's last tick."""
    numbers = np.asarray(numbers, np.int64)
    times_us = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp()) * 10**6 + numbers * step_us
    times_us += late_us - times_us % tick_us
    head, packet = np.zeros((len(numbers), 4), "<u4"), np.zeros((len(numbers), 7), ">u4")
    head[:, 0], head[:, 1], head[:, 2:] = times_us // 10**6, times_us % 10**6, 28
    packet[:] = 0x4500001C, 0, 0x40110000, 0x0A000001, 0, 0, 0x00080000
    packet[:, 1], packet[:, 4] = numbers % 2**16 << 16, 0xAC100000 + numbers // 50
    packet[:, 5] = 40000 + numbers // 2**16 << 16 | 53
    rows = np.hstack([head.view(np.uint8), packet.view(np.uint8)])
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + rows.tobytes())
    return path
