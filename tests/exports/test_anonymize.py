import ipaddress

import pytest
from yacryptopan import CryptoPAn

from hypersum.analysis.export import anonymize
from hypersum.analysis.export.files import export
from hypersum.analysis.reader import spill
from hypersum.errors import HypersumError
from tests.exports.samples import in_order, random_cells, spell, view_of
from tests.support.exports.readers import read_csv, read_grb

KEY = bytes(range(7, 39))


def renamed(text):
    if text[0] in "ut" or text.startswith("ether"):
        return text
    address = ipaddress.ip_interface(text)
    new = ipaddress.ip_address(CryptoPAn(KEY).anonymize(str(address.ip)))
    if "/" in text:
        return str(ipaddress.ip_network((new, address.network.prefixlen), strict=False))
    return spell(new.packed)


@pytest.mark.parametrize("rollup", [None, "13,45"])
def test_matches_another_implementation_and_is_sorted_again(tmp_path, monkeypatch, rollup):
    monkeypatch.setattr(anonymize, "BATCH_WORDS", 24)
    for name, value in {"RUN_WORDS": 72, "RANGE_WORDS": 40, "SAMPLE_STRIDE": 5, "HELD_BYTES": 999}.items():
        monkeypatch.setattr(spill, name, value)  # Many runs, merged in many ranges.
    view = view_of({0: random_cells(3, 500)}, rollup=rollup)
    export(view, "csv", tmp_path / "plain")
    export(view, "csv", tmp_path / "hidden", key=KEY)
    expected = {(renamed(src), renamed(dst)): n for src, dst, n in read_csv(tmp_path / "plain")}
    assert read_csv(tmp_path / "hidden") == in_order(expected) != [(*ends, n) for ends, n in expected.items()]


def test_the_file_of_other_cells_is_anonymized_too(tmp_path):
    cells = {("10.0.0.1", "10.0.0.2"): 1, ("2001:db8::1", "2001:db8::2"): 2}
    rest = export(view_of({0: cells}), "grb", tmp_path / "x", key=KEY)
    assert read_grb(tmp_path / "x") + read_csv(rest) == [
        (*map(renamed, ends), n) for ends, n in cells.items()
    ]


@pytest.mark.parametrize(
    ("saved", "key"),
    [
        (KEY, KEY),
        (b"\n" * 32, b"\n" * 32),
        (b"k" * 32 + b"\r\n", b"k" * 32),
        (KEY.hex().encode() + b"\n", KEY),
        (b"0x" + KEY.hex().encode() + b"\n", KEY),
        (b"k" * 32 + b" \t\r\n", b"k" * 32),
        (b"k" * 31 + b" \n", b"k" * 31 + b" "),
        (b"\xef\xbb\xbf" + KEY.hex().upper().encode() + b"\r\n", KEY),
    ],
)
def test_key_files_as_people_save_them(tmp_path, saved, key):
    (tmp_path / "key").write_bytes(saved)
    assert anonymize.read_key(tmp_path / "key") == key


@pytest.mark.parametrize(
    "saved",
    [
        b"",
        b"secret\n",
        b"k" * 31 + b"\n",
        b"k" * 30 + b"\r\n",
        KEY + b"x",
        KEY.hex().encode()[:-1],
        KEY * 100,
    ],
)
def test_any_other_key_is_refused(tmp_path, saved):
    (tmp_path / "key").write_bytes(saved)
    with pytest.raises(HypersumError, match="32 bytes or 64 hex digits"):
        anonymize.read_key(tmp_path / "key")
