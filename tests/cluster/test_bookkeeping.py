"""The small records that deletion and recovery rest on, and the refusal of newer formats."""

import pytest
from msgspec import json

from hypersum.errors import HypersumError
from hypersum.node.label import DISK_FORMAT, Disk, read_label
from hypersum.plan import records
from hypersum.plan.manifest import FORMAT_VERSION
from hypersum.protocol.watermark import Watermark
from hypersum.protocol.witness import KEPT_TERMS, Lineage, Witness
from hypersum.store import layout
from hypersum.store.commits import CATALOG_FORMAT, decode_head


@pytest.mark.parametrize("last", [0, 1, 8, 9, 10, 99, 100, 109, 999, 1000, 1234])
def test_prefixes_match_just_the_first_receipts(last):
    prefixes = tuple(layout.prefixes_up_to("2027-01-04", last))
    numbers = [*range(1300), 10**4, 10**8]
    matched = [n for n in numbers if layout.receipt_key("2027-01-04", n).startswith(prefixes)]
    assert matched == list(range(last + 1))
    assert not layout.receipt_key("2027-01-05", 0).startswith(prefixes)


def test_a_watermark_aborts_old_ids_that_are_not_running():
    watermark = Watermark().raised(10, running=["5-a", "12-a"])
    assert [owner for owner in ("5-a", "5-b", "9-b", "10-b", "12-a") if watermark.is_aborted(owner)] == [
        "5-b",
        "9-b",
    ]
    assert watermark.raised(11, running=[]).is_aborted("5-a")


def test_what_is_aborted_stays_so():
    watermark = Watermark().raised(10, running=[])
    assert watermark.raised(20, running=["5-a"]).is_aborted("5-a")
    assert watermark.raised(3, running=["5-a"]).is_aborted("5-a")


def test_a_lineage_includes_only_commits_that_led_to_it():
    lineage = Lineage().after(Witness("first", 10)).after(Witness("second", 20))
    for seen in Witness("", 0), Witness("first", 10), Witness("second", 15), Witness("third", 99):
        assert lineage.includes(seen, "third")
    # The catalog has since passed both numbers, but by another road.
    assert not lineage.includes(Witness("first", 11), "third")
    assert not lineage.includes(Witness("lost", 15), "third")


def test_a_lineage_stays_short_and_trusts_what_it_forgets():
    lineage = Lineage()
    for number in range(1, KEPT_TERMS + 6):
        lineage = lineage.after(Witness(str(number), 10 * number))
    assert len(lineage.ends) == KEPT_TERMS
    assert lineage.includes(Witness("5", 50), "now")
    assert not lineage.includes(Witness("5", 51), "now")


def test_a_newer_catalog_is_refused_whatever_its_fields():
    with pytest.raises(HypersumError, match=r"catalog .* newer hypersum: upgrade"):
        decode_head(records.encode({"format": CATALOG_FORMAT + 1, "term": "one"}))


def test_a_newer_manifest_is_refused_whatever_its_fields():
    with pytest.raises(HypersumError, match=r"manifest .* newer hypersum: upgrade"):
        records.decode_manifest(records.encode({"format": FORMAT_VERSION + 1, "periods": "elsewhere"}), None)


def test_a_reader_that_is_upgraded_before_its_cluster_is_told_so():
    with pytest.raises(HypersumError, match=r"format 1, from an older hypersum: upgrade its cluster"):
        records.decode_manifest(records.encode({"format": 1, "receipts": "elsewhere"}), None)


@pytest.mark.parametrize(
    ("label", "complaint"),
    [
        (Disk("ours", "disk", format=DISK_FORMAT + 1), "newer hypersum: upgrade"),
        ({"format": DISK_FORMAT + 1, "cluster": {"name": "ours"}}, "newer hypersum: upgrade"),
        (Disk("theirs", "disk"), "belongs to cluster theirs"),
    ],
)
def test_a_newer_or_foreign_disk_is_refused(tmp_path, label, complaint):
    (tmp_path / "disk.json").write_bytes(json.encode(label))
    with pytest.raises(HypersumError, match=complaint):
        read_label(tmp_path, "ours")
