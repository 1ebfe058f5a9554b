"""Other files in a tap's folder are skipped by name and reason. No capture ever is."""

import gzip
import os
import subprocess
import sys
from pathlib import Path

import pytest

from hypersum.errors import NotFound
from hypersum.tap.disk.listing import find_captures
from tests.capture import forms

PACKETS, _ = forms.traffic(30)
PCAP = forms.pcap(PACKETS)
DAMAGED = bytes(30) + PCAP[30:]

KEPT = {
    "a.pcap": PCAP,
    "deep/er/trace": forms.pcapng(PACKETS),
    "misnamed.txt": PCAP,
    "misnamed.log.gz": gzip.compress(forms.erf(PACKETS)),
    "just-opened.pcap": b"",
    "damaged.pcap3": DAMAGED,
    "damaged.PCAPNG.zst": b"<html>Not Found</html>",
    "damaged": DAMAGED,
    "damaged.1200": DAMAGED,
    "damaged.eth0": DAMAGED,
    "damaged.bin": DAMAGED,
    "damaged.gz": gzip.compress(PCAP)[:12] + b"\xff" * 99,
    "cut.bz2": forms.COMPRESSORS["bzip2"](PCAP)[:50],
    "week.tar.gz": gzip.compress(bytes(512)),
}
SKIPPED = {
    ".b.pcap": (PCAP, "hidden"),
    "c.pcap.part": (PCAP, "temporary"),
    "c.pcap~": (PCAP, "temporary"),
    "DONE": (b"", "empty"),
    "README": ("\r\nTap 7, Zürich\r\n".encode("cp1252"), "text, not a capture"),
    "notes.txt": ("Moved to rack 9\r\n".encode("utf-16") * 9, "text, not a capture"),
    "blank": (b"\n", "text, not a capture"),
    "a.pcap.sha256": (b"0f" * 32 + b"  a.pcap\n", "text, not a capture"),
    "old.log.gz": (gzip.compress(b"rotated:\n" * 99), "text, not a capture"),
    "a.pcap.idx": (bytes(range(99)), "not a capture"),
    "rack.png": (b"\x89PNG\r\n\x1a\n" + bytes(99), "not a capture"),
}


def test_a_folder(tmp_path):
    for name, data in (KEPT | {name: data for name, (data, _) in SKIPPED.items()}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(data)
    (tmp_path / "deep/loop").symlink_to(tmp_path)
    (tmp_path / "dangling").symlink_to("gone")
    (tmp_path / "current.pcap").symlink_to("deep/er/trace")
    (tmp_path / ".sync").mkdir()
    os.mkfifo(tmp_path / "pipe.pcap")

    captures, skipped = find_captures([tmp_path, tmp_path / "a.pcap"])
    assert sorted(captures) == sorted(tmp_path / name for name in KEPT)
    reasons = {name: reason for name, (_, reason) in SKIPPED.items()}
    reasons |= {".sync": "hidden", "pipe.pcap": "not a regular file", "dangling": "a link to nothing"}
    reasons["current.pcap"] = "a link to a file that is read anyway"
    reasons["loop"] = "a link to a folder that is read anyway"
    assert {path.name: reason for path, reason in skipped} == reasons


def test_a_named_file_is_never_skipped(tmp_path):
    (notes := tmp_path / ".notes.tmp").write_text("hello")
    assert find_captures([tmp_path, notes, "-"]) == ([notes, Path("-")], [])
    with pytest.raises(NotFound, match="typo"):
        find_captures([tmp_path / "typo"])


def test_a_sender_need_not_import_numpy():
    code = "import sys, hypersum.tap.disk.listing; sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
