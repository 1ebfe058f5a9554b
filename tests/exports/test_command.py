import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from tests.analysis.stores import ARP, publish
from tests.client.commands import run
from tests.exports.samples import DAY, hypersum

TRAFFIC = {
    (DAY, 1): {("10.0.0.1", "10.0.0.2"): 3, ("2001:db8::1", "::"): 2, ARP: 4},
    (DAY, 2): {("10.0.0.1", "10.0.0.2"): 1, ("9.0.0.1", "255.255.255.255"): 5},
}
CSV = b"""src,dst,packets
unaddressed,ethertype-0x0806,4
9.0.0.1,255.255.255.255,5
10.0.0.1,10.0.0.2,4
2001:db8::1,::,2
"""


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("day"), TRAFFIC)


def test_csv_sums_to_the_manifest(store):
    assert hypersum("export", DAY, "--store", store, "--format", "csv", "--out", "-").stdout == CSV
    assert json.loads(hypersum("manifest", DAY, "--store", store, "--json").stdout)["packets"] == 15


def test_the_ending_names_the_format_and_the_selection_applies(store, tmp_path):
    hypersum("export", DAY, "--store", store, "--hour", 2, "--out", tmp_path / "x.parquet", check=True)
    assert duckdb.read_parquet(str(tmp_path / "x.parquet")).sum("packets").fetchall() == [(6,)]


def test_the_second_file_is_announced(store, tmp_path):
    done = hypersum("export", DAY, "--store", store, "--out", tmp_path / "x.mtx", check=True)
    assert b"x.mtx.rest.csv" in done.stderr


def test_a_pipe_is_written_to_and_a_link_is_followed(store, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with ThreadPoolExecutor() as pool:
        pool.submit(hypersum, "export", DAY, "--store", store, "--out", tmp_path / "pipe")
        assert (tmp_path / "pipe").read_bytes() == CSV
    (tmp_path / "private").touch(0o600)
    (tmp_path / "link").symlink_to("private")
    hypersum("export", DAY, "--store", store, "--out", tmp_path / "link", check=True)
    assert (tmp_path / "private").read_bytes() == CSV
    assert (tmp_path / "private").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--out", "missing/x.csv"], "doesn't exist"),
        (["--out", "."], "directory"),
        (["--out", "x.csv.gz"], "no format has that ending"),
        (["--out", "/dev/full"], "No space"),
        (["--out", "x.csv", "--anonymize", "missing"], "missing"),
        (["--out", "key", "--anonymize", "key"], "is read by --anonymize"),
    ],
)
def test_a_failure_is_one_line_and_writes_nothing(store, tmp_path, words, cause):
    (tmp_path / "key").write_bytes(bytes(32))
    done = hypersum("export", DAY, "--store", store, *words, cwd=tmp_path, text=True)
    assert (done.returncode, done.stdout) == (1, "")
    error = done.stderr.removeprefix(
        f"{DAY} may be incomplete: tap has no file from 03:00:00 to 24:00:00 UTC\n"
    )
    assert cause in error and error.count("\n") == 1
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"key": bytes(32)}


def test_importing_the_package_loads_no_library():
    code = "import hypersum, sys; print({'numpy', 'msgspec'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"set()\n"


@pytest.mark.parametrize(
    "words",
    [
        "export --group list.csv --out list.csv",
        "export --group-dst list.csv:1 --out link.csv",
        "export --src 10.0.0.1 --src @list.csv --out ./list.csv",
        "export --exclude @x.mtx.rest.csv --out x.mtx",
        "export --either @x.csv.caveats.txt --out x.csv",
        "export --format csv --out store/catalog.sqlite",
        "export --format csv --out client.toml --store client.toml",
        "packets --not-dst @list.csv --out list.csv",
    ],
)
def test_no_output_replaces_an_input(tmp_path, monkeypatch, words):
    def files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    publish(tmp_path, TRAFFIC)
    for name in "list.csv", "x.mtx.rest.csv", "x.csv.caveats.txt", "client.toml":
        (tmp_path / name).write_text("10.0.0.0/8,campus\n")
    (tmp_path / "link.csv").symlink_to("list.csv")
    monkeypatch.chdir(tmp_path)
    before, store = files(), ["--store", "store"] * ("--store" not in words)
    assert "would be lost" in run(*words.split(), DAY, *store, code=1).err
    assert files() == before


def test_an_export_in_its_stores_folder_can_be_replaced(tmp_path):
    own = publish(tmp_path, TRAFFIC)
    (out := own / "day.csv").write_text("old")
    run("export", DAY, "--store", own, "--out", out)
    assert out.read_bytes() == CSV
