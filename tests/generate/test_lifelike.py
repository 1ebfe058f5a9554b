"""The lifelike profile: its truth against its packets, and the traits that `hunt` is judged on."""

import csv
import hashlib
import json
import struct
from collections import Counter
from ipaddress import ip_address, ip_network

import numpy as np
import pytest

import hypersum
from hypersum.generate.lifelike import day as lifelike
from hypersum.generate.lifelike.incidents import KINDS, plant
from hypersum.generate.lifelike.site import SLOTS, Site, is_inside
from hypersum.generate.lifelike.talks import Flows
from tests.client.commands import run

MONDAY, TUESDAY, SUNDAY = "2026-12-07", "2026-12-08", "2026-12-13"
OPTIONS = "--profile=lifelike", "--packets=1e6", f"--day={SUNDAY}", "--incidents=beacon,spread,slow-scan"


def packets_of(path):
    """Yield time, source, destination, protocol, ports and wire size, read with no code of the product."""
    data, at = path.read_bytes(), 24
    while at < len(data):
        seconds, micros, kept, wire = struct.unpack_from("<IIII", data, at)
        ip, at = data[at + 30 : at + 16 + kept], at + 16 + kept
        if ip[0] >> 4 == 4:
            assert int.from_bytes(ip[2:4]) == wire - 14
            yield seconds + micros / 1e6, ip[12:16], ip[16:20], ip[9], struct.unpack_from("!HH", ip, 20), wire
        else:
            assert int.from_bytes(ip[4:6]) == wire - 54
            yield seconds + micros / 1e6, ip[8:24], ip[24:40], ip[6], struct.unpack_from("!HH", ip, 40), wire


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lifelike")
    run("generate", folder, *OPTIONS, "--cells", "--compression=none", "--file-packets=2e5", "--jobs=2")
    with (folder / "truth.csv").open() as file:
        rows = list(csv.DictReader(file))
    cells = {(int(r["hour"]), r["src"], r["dst"]): (int(r["packets"]), int(r["bytes"])) for r in rows}
    return folder, json.loads((folder / "truth.json").read_text()), cells


def test_the_truth_has_the_packets_and_bytes_that_the_files_have(written):
    folder, truth, cells = written
    packets, wire_bytes, services, last_s = Counter(), Counter(), set(), 0
    for path in sorted(folder.glob("tap01/*")):
        for time_s, src, dst, protocol, ports, wire in packets_of(path):
            assert time_s >= last_s
            key, last_s = (int(time_s) % 86400 // 3600, src, dst), time_s
            packets[key] += 1
            wire_bytes[key] += wire
            services.add((protocol, min(ports)))
    found = {
        (hour, str(ip_address(src)), str(ip_address(dst))): (count, wire_bytes[hour, src, dst])
        for (hour, src, dst), count in packets.items()
    }
    assert found == cells and truth["files"] == 5
    for column, name in enumerate(("packets", "bytes")):
        assert truth[name] == [sum(v[column] for k, v in cells.items() if k[0] == h) for h in range(24)]
    assert services >= {(6, 443), (6, 445), (6, 22), (17, 53), (17, 123), (17, 161)}


def test_the_product_counts_the_same_cells(written, tmp_path):
    folder, _, cells = written
    run("build", folder, "--out", tmp_path / "store", "--jobs=2")
    day = hypersum.open(tmp_path / "store").day(SUNDAY)
    counted = {(hour, src, dst): count for hour in range(24) for src, dst, count in day.hour(hour)}
    assert counted == {key: count for key, (count, _) in cells.items()}


def test_parts_give_the_same_files_and_their_truths_add_up(written, tmp_path):
    folder, truth, _ = written
    for part in "0/2", "1/2":
        run("generate", tmp_path, *OPTIONS, "--compression=none", "--file-packets=2e5", "--part", part)
    for path in folder.glob("tap01/*"):
        assert (tmp_path / "tap01" / path.name).read_bytes() == path.read_bytes()
    parts = [json.loads(path.read_text()) for path in tmp_path.glob("truth-*.json")]
    assert [sum(pair) % 2**64 for pair in zip(*(p["checksums"] for p in parts), strict=True)] == truth[
        "checksums"
    ]
    assert parts[0]["incidents"] == truth["incidents"]


def flows_of(site):
    slots = [flows for file in lifelike.plan_files(site) for _, flows in lifelike.flows_in(site, file)]
    return Flows._make(map(np.concatenate, zip(*slots, strict=True)))


@pytest.fixture(scope="module")
def quiet():
    return {day: flows_of(Site(day, 10**6)) for day in (MONDAY, TUESDAY, SUNDAY)}


def links(flows):
    return set(zip(flows.src.tolist(), flows.dst.tolist(), strict=True))


def test_people_keep_working_hours_and_get_replies(quiet):
    def browsing(flows):
        return flows.take(is_inside(flows.src) & (flows.dst_port == 443) & (flows.src & 255 < 120))

    monday, sunday = browsing(quiet[MONDAY]), browsing(quiet[SUNDAY])
    by_hour = np.bincount(monday.start_us // 3_600_000_000, monday.packets, 24)
    assert by_hour[:6].sum() == 0 and by_hour[9:15].min() > 0 and sunday.packets.sum() < by_hour.sum() / 4
    assert {(dst, src) for src, dst in links(monday)} <= links(quiet[MONDAY])
    assert 0.8e6 < quiet[MONDAY].packets.sum() < 1.3e6


def test_thousands_of_scanners_are_new_each_day_and_devices_keep_their_peers(quiet):
    def scanners(flows):
        return set(flows.src[~is_inside(flows.src) & ~flows.is_reply & (flows.dst_port != 443)].tolist())

    def calls_of_devices(flows):
        return links(flows.take(is_inside(flows.src) & ~flows.is_reply & (flows.src & 255 >= 130)))

    monday, tuesday = scanners(quiet[MONDAY]), scanners(quiet[TUESDAY])
    assert len(tuesday - monday) > 2000 and len(tuesday & monday) > 500
    assert calls_of_devices(quiet[MONDAY]) == calls_of_devices(quiet[SUNDAY]) != set()


def test_incidents_add_their_packets_to_an_unchanged_day(quiet):
    site = Site(MONDAY, 10**6, incidents=tuple(KINDS))
    flows, incidents = flows_of(site), [planted.truth for planted in plant(site)]
    assert flows.packets.sum() - quiet[MONDAY].packets.sum() == sum(each.packets for each in incidents)
    assert links(quiet[MONDAY]) < links(flows)


@pytest.mark.parametrize("seed", range(20))
def test_an_incident_s_truth_names_an_end_of_each_of_its_packets(seed):
    for planted in plant(Site(MONDAY, 3 * 10**8, seed=seed, incidents=tuple(KINDS))):
        named, table = ip_network(planted.truth.addresses[0]), planted.talks
        first, last = int(named[0]), int(named[-1])
        assert np.any([(first <= table[end]) & (table[end] <= last) for end in ("client", "server")], 0).all()
        assert table["start_s"].min() >= 0 and table["start_s"].max() < 86400


def test_a_full_day_is_planned_over_all_its_taps():
    files = lifelike.plan_files(site := Site(MONDAY, 6 * 10**10))
    assert sum(len(file.slots) for file in files) == 40 * SLOTS
    assert len(np.unique(np.concatenate(site.offices_by_tap()))) == 60_000


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--profile=lifelike", "--incidents=worm"], "'worm' is not an incident"),
        (["--profile=lifelike", "--flood=3"], "takes --incidents"),
        (["--incidents=all"], "needs --profile lifelike"),
        (["--profile=office"], "not a profile"),
        (["--profile=lifelike", "--taps=1"], "at most 5,000,000,000 packets"),
    ],
)
def test_options_that_do_not_fit_are_refused(tmp_path, options, cause):
    assert cause in run("generate", tmp_path, "--packets=6e9", *options, code=1).err


@pytest.mark.parametrize(
    ("options", "released"),
    [
        ("--flood=3", "637de21f53c6f42e61ca153a2aef8f91c99d295b70339d5b5369d9b11d9e2df5"),
        # Many small files, some of which begin or end with a long silence.
        ("--taps=3 --file-packets=5e3", "34547d576e40230582a5185c5d7c198141657a14022430541fdfca28079f364d"),
    ],
)
def test_the_backbone_profile_keeps_the_bytes_that_benchmarks_rest_on(tmp_path, options, released):
    """The digests are of what release 0.6.0 writes, whose connections had only ACKs to the server."""
    run("generate", tmp_path, "--packets=3e5", "--day=2027-01-04", "--compression=none", *options.split())
    digest = hashlib.sha256()
    for path in sorted(tmp_path.glob("tap*/*")):
        data, at = bytearray(path.read_bytes()), 24
        while at < len(data):
            size = data[at + 8]
            if size in (72, 92):  # A segment of a connection, in IPv4 or IPv6.
                tcp = at + 16 + size - 38
                ports = sorted((data[tcp : tcp + 2], data[tcp + 2 : tcp + 4]), reverse=True)
                data[tcp : tcp + 4], data[tcp + 13] = b"".join(ports), 0x10
            at += 16 + size
        digest.update(data)
    assert digest.hexdigest() == released
