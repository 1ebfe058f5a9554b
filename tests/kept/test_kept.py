"""`drill`, `packets`, `--window` and `--tap` equal plain Python, tshark and GraphBLAS."""

import gc
import os
import shutil
import signal
import subprocess
from collections import Counter
from ipaddress import ip_address, ip_network

import numpy as np
import pytest
from msgspec.structs import replace
from pyarrow import parquet

import hypersum
from hypersum.analysis.kept import (
    captures,
    drill,
    groups,
    jobs,
    packets,
    planning,
    shapes,
    spans,
    tap,
    windows,
)
from hypersum.analysis.reader import sites
from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError, InvariantError, NotFound
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.uploads import unwrap
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.analysis import oracle
from tests.analysis.silences import silent_links  # noqa: F401
from tests.client.commands import wait_for
from tests.kept.conftest import FILES, fill, write
from tests.kept.stale import plan_in_this_process
from tests.kept.traffic import DAY, HEADER, NEXT_DAY, RARE, grouped, keyed, pcap
from tests.support.analysis.commands import read, run
from tests.support.capture.tshark import needs_tshark, tshark

EVERY = [each for own in FILES.values() for each in own]
TODAY = [each for each in EVERY if each.hour.startswith(DAY)]
ALL_FIELDS = "src,dst,sport,dport,proto,tap,hour,minute"


def within(address, prefix):
    return address[0].isdigit() and ip_address(address) in ip_network(prefix)


def either(p, *prefixes):
    return any(within(end, prefix) for end in (p.src, p.dst) for prefix in prefixes)


SELECTIONS = {
    "": lambda p: True,
    "--hour 22 --exclude 10.0.1.0/24": lambda p: p.hour[11:13] == "22" and not either(p, "10.0.1.0/24"),
    "--either 10.0.1.1,2001:db8:3::/48": lambda p: either(p, "10.0.1.1", "2001:db8:3::/48"),
    "--dst 10.0.2.2 --proto tcp,17 --port 0,8-9": lambda p: (
        p.dst == "10.0.2.2" and p.proto in ("tcp", "udp") and bool({p.sport, p.dport} & {0, 8, 9})
    ),
    f"--from 21:59:30.5 --to {DAY}T22:10": lambda p: f"{DAY}T21:59:30.5" <= p.time < f"{DAY}T22:10",
    "--tap west --src 10.0.0.0/8": lambda p: p.tap == "west" and within(p.src, "10.0.0.0/8"),
    "--src 192.0.2.1": lambda p: False,
}


@pytest.mark.parametrize("options", SELECTIONS)
def test_drill_counts_each_selected_packet(store, options):
    chosen = list(filter(SELECTIONS[options], TODAY))
    assert chosen or "192.0.2.1" in options
    for by in ALL_FIELDS, "proto,dport", "src", "dst,hour":
        rows = read(store, f"drill {DAY} --by {by} {options}")
        assert keyed(rows, by) == grouped(chosen, by)
        assert [row["packets"] for row in rows] == sorted((row["packets"] for row in rows), reverse=True)


def test_drill_over_days_by_bytes_and_by_prefix(store):
    line = f"drill {DAY}..{NEXT_DAY} --by sport,dst --sort bytes"
    rows = read(store, line)
    assert keyed(rows, "sport,dst") == grouped(EVERY, "sport,dst")
    assert [row["bytes"] for row in rows] == sorted((row["bytes"] for row in rows), reverse=True)
    assert read(store, line + " -n 7") == rows[:7]
    rolled = {
        (r["src"], r["dst"]): r["packets"] for r in read(store, f"drill {DAY} --by src,dst --rollup 24,48")
    }
    assert rolled == {(c["src"], c["dst"]): c["packets"] for c in read(store, f"query {DAY} --rollup 24,48")}
    found = hypersum.open(store).day(DAY)[RARE, :].drill(["src", "tap"])
    assert keyed(found, "src,tap") == grouped([p for p in TODAY if p.src == RARE], "src,tap")
    assert "65535" in run(store, f"drill {DAY} --by dport").stdout.split()


def in_teams_of_two(monkeypatch):
    def small_teams(cluster, live_teams=Cluster.live_teams, **options):
        nodes = [node for team in live_teams(cluster, **options) for node in team.items()]
        return [dict(nodes[at : at + 2]) for at in range(0, len(nodes), 2)]

    monkeypatch.setattr(Cluster, "live_teams", small_teams)


def test_several_teams_and_plans_give_the_same_answers(nodes, monkeypatch, tmp_path):
    lines = [
        f"drill {DAY}..{NEXT_DAY} --by {ALL_FIELDS}",
        f"drill {DAY} --by {ALL_FIELDS} --either 10.0.1.1 --from 22:00:30",
        f"stats {DAY} --window 2^8..2^12",
        f"query {DAY} --tap west",
    ]
    expected = [read(nodes, line) for line in lines]
    in_teams_of_two(monkeypatch)
    monkeypatch.setattr(captures, "PLAN_BYTES", 1)
    monkeypatch.setattr(shapes, "BLOCK_PACKETS", 300)
    monkeypatch.setattr(windows, "SPAN_BLOCKS", 1)
    assert len(sites.open_site(open_source(nodes)).teams) == 3
    assert [read(nodes, line) for line in lines] == expected


def test_leaves_are_asked_where_they_lie_when_their_pieces_have_moved(nodes, monkeypatch):
    line, pieces = f"drill {DAY} --by {ALL_FIELDS} --either 10.0.1.1", planning.Scope.pieces
    expected, names = read(nodes, line), sorted(sites.open_site(open_source(nodes)).cores)

    def moved(*arguments, **options):
        for piece in pieces(*arguments, **options):
            yield replace(piece, node=names[names.index(piece.node) - 1])

    plan_in_this_process(monkeypatch)
    in_teams_of_two(monkeypatch)
    monkeypatch.setattr(planning.Scope, "pieces", moved)
    monkeypatch.setattr(captures.Kept, "_read_alone", lambda *_: pytest.fail("a team failed"))
    assert read(nodes, line) == expected != []


def test_a_large_result_is_added_by_a_tree(store, monkeypatch):
    whole = read(store, f"drill {DAY} --by {ALL_FIELDS}")
    monkeypatch.setattr(groups, "MERGE_RUNS", 3)
    monkeypatch.setattr(groups, "MERGE_BYTES", 200_000)
    monkeypatch.setattr(jobs, "INLINE_BYTES", 0)
    monkeypatch.setattr(drill, "FETCHED_BYTES", 0)
    monkeypatch.setattr(groups, "RANKED_ROWS", 100)
    assert read(store, f"drill {DAY} --by {ALL_FIELDS}") == whole
    assert read(store, f"drill {DAY} --by {ALL_FIELDS} -n 1000") == whole[:1000]
    wait_for(lambda: not list(store.parent.glob("nodes/*/blobs/scratch/*")), "the end of the scratch")


@needs_tshark
def test_tshark_finds_the_same_ports_and_bytes(folder):
    fields = [
        "frame.len",
        "ip.src",
        "ipv6.src",
        *(f"{p}.{e}port" for p in ("tcp", "udp", "sctp") for e in ("src", "dst")),
    ]
    command = [
        "tshark",
        "-nr-",
        "-oip.defragment:FALSE",
        "-oipv6.defragment:FALSE",
        "-Tfields",
        "-Eoccurrence=f",
    ]
    # With the protocols above them off, tshark doesn't look into ICMP's quotes or other payloads.
    command += ["--disable-protocol=icmp", "--disable-protocol=icmpv6", *(f"-e{name}" for name in fields)]
    packets, sizes = Counter(), Counter()
    for line in subprocess.check_output(command, input=pcap(TODAY)).decode().splitlines():
        wire, v4, v6, *ports = line.split("\t")
        key = v4 or v6 or "unaddressed", *([int(port) for port in ports if port] or [None, None])
        packets[key] += 1
        sizes[key] += int(wire)
    rows = keyed(read(folder, f"drill {DAY} --by src,sport,dport"), "src,sport,dport")
    assert {key: row[:2] for key, row in rows.items()} == {key: (packets[key], sizes[key]) for key in packets}


@pytest.mark.parametrize("options", SELECTIONS)
def test_packets_come_whole_and_in_order_of_time(store, options, tmp_path, monkeypatch):
    monkeypatch.setattr(packets, "SORTED_BYTES", 50_000)
    monkeypatch.setattr(packets, "RUN_BYTES", 5_000)
    run(store, f"packets {DAY} {options} --out {tmp_path}/out.pcap")
    chosen = sorted(filter(SELECTIONS[options], TODAY), key=lambda p: p.time_us)
    nanoseconds = (
        p.record[:4] + (p.time_us % 10**6 * 1000).to_bytes(4, "little") + p.record[8:] for p in chosen
    )
    assert (tmp_path / "out.pcap").read_bytes()[len(HEADER) :] == b"".join(nanoseconds)


@needs_tshark
def test_only_the_capture_with_a_rare_host_is_read(store, tmp_path):
    result = run(store, f"packets {DAY} --either {RARE} --out {tmp_path}/out.pcapng")
    assert "1 packet from 1 capture" in result.stderr
    found = tshark((tmp_path / "out.pcapng").read_bytes(), "ip.src", "frame.interface_name")
    assert found == [(RARE, "east/a.pcap")]


def graphblas_quantities(own):
    gb = pytest.importorskip("graphblas")
    index = {address: n for n, address in enumerate({end for p in own for end in (p.src, p.dst)})}
    matrix = gb.Matrix.from_coo(
        [index[p.src] for p in own], [index[p.dst] for p in own], [1] * len(own), dup_op="plus"
    )
    found = [matrix.reduce_scalar().get(), matrix.nvals, matrix.reduce_scalar("max").get()]
    for side in matrix, matrix.T:
        sums, fans = side.reduce_rowwise().new(), side.reduce_rowwise(gb.agg.count).new()
        found += [sums.nvals, sums.reduce("max").get(), fans.reduce("max").get()]
    return found


def expected_windows(chosen, sizes):
    for size in sizes:
        for name in "east", "west":
            own = [p for p in chosen if p.tap == name and p.proto]
            for index in range(len(own) // size):
                yield [name, size, index], own[index * size :][:size]


@pytest.mark.parametrize("block", [2**21, 700])
@pytest.mark.parametrize("options", ["", "--hour 22 --exclude 10.0.1.0/24", "--tap west --src 10.0.0.0/8"])
@pytest.mark.usefixtures("silent_links")
def test_windows_run_on_through_a_tap_s_files(store, options, block, monkeypatch):
    monkeypatch.setattr(shapes, "BLOCK_PACKETS", block)
    monkeypatch.setattr(shapes, "SAMPLE_WORDS", 50)
    monkeypatch.setattr(spans, "RANGE_SAMPLES", 3)
    monkeypatch.setattr(spans, "HELD_STRIPS", 20)
    monkeypatch.setattr(windows, "SPAN_BLOCKS", 2)
    rows = read(store, f"stats {DAY}..{NEXT_DAY} --window 2^8..2^13 --window 1e3,3000 {options}")
    sizes = sorted([1000, 3000, *(2**n for n in range(8, 14))])
    assert len(rows) > 9
    assert [list(row.values()) for row in rows] == [
        [*place, *(p.time[:19] + "Z" for p in (own[0], own[-1])), *graphblas_quantities(own)]
        for place, own in expected_windows(list(filter(SELECTIONS[options], EVERY)), sizes)
    ]


def test_a_window_s_distributions(store, monkeypatch):
    monkeypatch.setattr(shapes, "BLOCK_PACKETS", 2000)
    found = hypersum.open(store).day(DAY).windows([2000, 4000], degrees=True)
    for window, (_, own) in zip(found, expected_windows(TODAY, [2000, 4000]), strict=True):
        links = Counter((p.src, p.dst) for p in own)
        ends = [Counter(ends[end] for ends in of) for end in (0, 1) for of in (links.elements(), links)]
        for law, values in zip(window.degrees.values(), [links, *ends], strict=True):
            assert {lo: n for lo, _, n in law.bins if n} == Counter(
                1 << v.bit_length() - 1 for v in values.values()
            )
    assert "fan_in west/4000/0" in run(store, f"stats {DAY} --window 4000 --degrees").stdout


def cells_of(chosen):
    return Counter((p.src, p.dst) for p in chosen)


def queried(store, options):
    return {(c["src"], c["dst"]): c["packets"] for c in read(store, f"query {DAY} {options}")}


@pytest.mark.usefixtures("silent_links")
@pytest.mark.parametrize("is_older", [False, True])
def test_every_reader_takes_a_tap(store, tmp_path, monkeypatch, request, is_older):
    if is_older:
        request.getfixturevalue("older_days")
    has_bytes = not is_older
    monkeypatch.setattr(tap, "RANGE_CELLS", 100)
    own = [p for p in TODAY if p.tap == "west"]
    assert queried(store, "--tap west") == cells_of(own)
    assert queried(store, "--tap west --tap east") == cells_of(TODAY)
    size = sum(p.wire for p in own if p.proto) if has_bytes else None
    assert read(store, f"stats {DAY} --tap west") == oracle.quantities(cells_of(own)) | {"n_bytes": size}
    build([write(tmp_path / "in") / "west"], tmp_path / "west", jobs=1, packets_only=not has_bytes)
    for line in (
        f"top {DAY} --by links --hour 22",
        f"host 10.0.1.1 {DAY}",
        f"seen {DAY}..{NEXT_DAY} --either 10.0.1.1,{RARE}",
        f"diff {DAY} --against {NEXT_DAY}",
        f"stats {DAY} --each hour --degrees",
    ):
        assert read(store, line + " --tap west") == read(tmp_path / "west", line), line
    found, alone = read(store, f"hunt {NEXT_DAY} --tap west"), read(tmp_path / "west", f"hunt {NEXT_DAY}")
    assert [each["why"] for each in found] == [each["why"] for each in alone]
    assert [(r["tap"], r["packets"]) for r in read(store, f"taps {DAY} --tap west")] == [("west", len(own))]
    assert read(store, f"manifest {DAY} --tap west")["packets"] == len(own)
    checked, whole = (read(store, f"verify {DAY} --deep {option}") for option in ("--tap west", ""))
    assert (checked["ok"], checked["packets"]) == (True, len(own))
    assert 0 < checked["recounted"] == checked["receipts"] < whole["receipts"]
    exported = run(store, f"export {DAY} --tap west --format csv --out {tmp_path}/west.csv")
    assert exported.exit_code == 0
    assert sum(int(row.split(",")[2]) for row in (tmp_path / "west.csv").read_text().split()[1:]) == len(own)
    run(store, f"export {DAY} --tap west --out {tmp_path}/west.parquet")
    assert b'"tap":["west"]' in parquet.read_schema(tmp_path / "west.parquet").metadata[b"hypersum.selection"]
    day = hypersum.open(store).day(DAY)
    assert (day.tap("west") + day.tap("east")).stats() == day.stats()
    assert (
        hypersum.open(store).day(DAY, tap="west").stats() == hypersum.open(tmp_path / "west").day(DAY).stats()
    )
    with pytest.raises(NotFound, match="no tap 'north': the taps are east, west"):
        day.tap("north")


@pytest.mark.usefixtures("older_days")
def test_a_tap_s_sums_lie_on_the_nodes_and_are_made_again_when_gone(nodes):
    def scratch():
        return list(nodes.parent.glob("nodes/*/blobs/scratch/*"))

    own, west = [p for p in TODAY if p.tap == "west"], hypersum.open(nodes).day(DAY, tap="west")
    for end in 0, 1, 0:
        host = own[end].src
        assert west[host, :].sum() == sum(p.src == host for p in own) > 0
        assert west.hour(22)[:, own[0].dst].sum() == sum(
            p.dst == own[0].dst and p.hour[11:13] == "22" for p in own
        )
        assert scratch()
        for path in scratch():
            path.unlink(missing_ok=True)
    west[host, :].sum()
    del west
    wait_for(lambda: gc.collect() >= 0 and not scratch(), "the end of the scratch")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("drill --by port", "the fields are src, dst"),
        ("drill --by src --proto tpc", "one of icmp"),
        ("drill --by src --port 70000", "0 to 65535"),
        ("drill --by src --from noon", "is not a time"),
        ("drill --by src --from 2027-01-04+02:00", "is not a time"),
        ("drill --by src --from 9:30 --to 9:00", "must be before"),
        ("drill --by src -n 0", "at least one row"),
        ("stats --window 0", "1 to 2.32 packets"),
        ("stats --window 2^9999", "1 to 2.32 packets"),
        ("stats --window 1", "over the limit"),
        ("stats --window 9 --each hour", "drop --each"),
    ],
)
def test_a_mistake_is_named(folder, options, message, monkeypatch):
    monkeypatch.setattr(windows, "MAX_WINDOWS", 1000)
    with pytest.raises(HypersumError, match=message):
        run(folder, f"{options} {DAY}")


def test_a_file_that_changed_is_named_and_matters_only_if_selected(tmp_path):
    build([write(tmp_path / "in")], store := tmp_path / "store", jobs=1)
    own = FILES["west", "y.pcap"]
    (tmp_path / "in/west/y.pcap").write_bytes(pcap([*own[:-1], own[-1]._replace(wire=9999)]))
    for line in f"drill {DAY} --by dport", f"stats {DAY} --window 1000":
        with pytest.raises(NotFound, match=r"expired or can't be read: .*y\.pcap: it has changed"):
            run(store, line)
    assert [
        (row["packets"], bool(row["first"])) for row in read(store, f"drill {DAY} --by tap --src {RARE}")
    ] == [(1, True)]
    rows = read(store, f"drill {DAY} --by tap")  # The table has those.
    assert {(row["tap"], row["packets"], row["first"]) for row in rows} == {
        (name, count, None) for name, count in Counter(p.tap for p in TODAY).items()
    }


def test_rows_can_come_in_order_of_time(store):
    rows = read(store, f"drill {DAY} --by src,dport")
    earliest = read(store, f"drill {DAY} --by src,dport --sort time -n 30")
    assert [row["first"] for row in earliest] == sorted(row["first"] for row in rows)[:30]


def test_a_packet_that_is_dropped_is_noticed(folder, monkeypatch):
    select = jobs.ReadPieces._select
    monkeypatch.setattr(
        jobs.ReadPieces, "_select", lambda *a: (all := select(*a)).where(np.arange(len(all)) != 77)
    )
    with pytest.raises(InvariantError, match=f"and the matrix {len(TODAY):,}"):
        run(folder, f"drill {DAY} --by proto")


def test_a_malformed_job_is_refused(nodes):
    with open_source(nodes) as cluster:
        odd = groups.Rank(groups.Group(("src",)), (jobs.Run(b"\xff" * 99),), "packets", None, 1)
        for job in b"?", records.encode(odd):
            with pytest.raises(HypersumError, match="malformed"):
                cluster.run_job("0" * 16, job, unwrap)


def test_answers_outlast_a_node(start_cluster, tmp_path, request):
    store = fill(nodes := start_cluster(6), tmp_path / "in")
    with open_source(store) as cluster:
        pieces = [piece for receipt in cluster.receipts(DAY) for piece in receipt.segment.pieces]
        held = Counter(leaf.ref.holders[0] for piece in pieces for leaf in piece.leaves)
        victim = max((node for node in nodes.nodes if not node.control), key=lambda node: held[node.id])
        assert held[victim.id] and len(pieces) > 2 * len(FILES)
        os.kill(victim.pid, signal.SIGKILL)
        assert queried(store, "--tap west") == cells_of([p for p in TODAY if p.tap == "west"])
        request.getfixturevalue("older_days")  # That was from the table, and the rest is from the captures.
        assert keyed(read(store, f"drill {DAY} --by src,dport"), "src,dport") == grouped(TODAY, "src,dport")
        assert queried(store, "--tap east --tap west") == cells_of(TODAY)
        rows = read(store, f"stats {DAY} --window 1000")
        assert [list(row.values())[-9:] for row in rows] == [
            graphblas_quantities(own) for _, own in expected_windows(TODAY, [1000])
        ]


def test_answers_end_with_the_captures(start_cluster, tmp_path):
    store = fill(nodes := start_cluster(), tmp_path / "in")
    with open_source(store) as cluster:
        for day in DAY, NEXT_DAY:
            cluster.call(api.Delete(day, captures_only=True))
    for node in nodes.nodes:  # As the janitor will, in its own time.
        shutil.rmtree(f"{node.dir}/blobs/captures", ignore_errors=True)
    for options in "--by dport", f"--by dport --src {RARE}", "--by src,minute":
        with pytest.raises(NotFound, match="captures that have expired"):
            run(store, f"drill {DAY} {options}")


def test_an_open_file_is_drilled_so_far(cluster, tmp_path):
    (path := tmp_path / "open.pcap").write_bytes(HEADER)
    own, chain = FILES["east", "b.pcap"], Chain(path, Past.GROWING)
    with open_source(cluster.client_file) as client:
        for at in range(0, len(own), 600):
            with path.open("ab") as file:
                file.write(pcap(own[at : at + 600])[len(HEADER) :])
            append = chain.cut(closed=False)
            chain.advance(append, client.upload("east", path.name, append.body, parent=append.parent))
        wait_for(lambda: client.call(api.GetDay(DAY)).included_packets >= len(own) - 1, "the snapshot")
        own = own[: client.call(api.GetDay(DAY)).included_packets]
    store = cluster.client_file
    assert keyed(read(store, f"drill {DAY} --so-far --by {ALL_FIELDS}"), ALL_FIELDS) == grouped(
        own, ALL_FIELDS
    )
    assert queried(store, "--so-far --tap east") == cells_of(own)
    rows = read(store, f"stats {DAY} --so-far --window 1000")
    assert [caveat["kind"] for caveat in rows[0].pop("caveats")] == ["gaps"]  # The file begins at 21:00.
    assert [list(row.values())[-9:] for row in rows] == [
        graphblas_quantities(w) for _, w in expected_windows(own, [1000])
    ]
