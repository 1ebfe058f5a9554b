"""The commands in the README and docs exist, and those that can run here succeed.

A page's blocks run in order, in an empty folder, beside a cluster that has published 2027-01-04,
the day before it, and yesterday. They find `client.toml`, `ca.pem`, `$HYPERSUM_STORE`, `$NODE` and
`$TOKEN`. Generated days are made small.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
from functools import cache
from itertools import chain
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from hypersum.cli.main import make_app
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import parse_day
from tests.client.commands import run

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
BLOCK = re.compile(r"^```(\w*)\n((?s:.*?))^```|(?<=\n\n)((?: {4}.*\n)+)", re.MULTILINE)
# A block runs only if each of its lines is one of these, and ends by itself without leaving this machine.
RUNS = re.compile(r"(hypersum|export|head|echo|printf|mkdir|for|done)\b|curl .*https://\$NODE/")
DOES_NOT_RUN = re.compile(
    r"hypersum (demo|node|console|cluster (init|found|drain|revoke|up(?!.*--detach)))|--watch|--follow"
    r"| \[|[ =](DAY|DIR|FILE|NAME|NODE|PATH)\b"  # A synopsis.
    r"|[ =][~/](?!dev/urandom)"  # A path outside the test's folder.
)


def blocks(page):
    """Yield each shell block as its lines."""
    for language, fenced, indented in BLOCK.findall(page.read_text()):
        if language in ("", "sh", "bash"):
            text = (fenced or indented).replace("\\\n", " ").replace(".venv/bin/hypersum", "hypersum")
            yield [line for line in map(str.strip, text.splitlines()) if line and not line.startswith("#")]


def script(page):
    chosen = [
        block
        for block in blocks(page)
        if all(RUNS.match(line) and not DOES_NOT_RUN.search(line) for line in block)
    ]
    return re.sub(r"(?<= --packets )\S+", "2e4", "\n".join(line for block in chosen for line in block))


def leaves(command, words=()):
    if not hasattr(command, "commands"):
        yield words, command
    for name, child in getattr(command, "commands", {}).items():
        yield from leaves(child, (*words, name))


def options(command):
    return {option for parameter in command.params for option in parameter.opts if option.startswith("-")}


@pytest.fixture(scope="module")
def commands():
    return dict(leaves(typer.main.get_command(make_app())))


@pytest.fixture(scope="module")
def captures(tmp_path_factory):
    """`captures(day)` returns a day's files, which are made once."""

    @cache
    def made(day):
        folder = tmp_path_factory.mktemp("captures") / day
        run("generate", folder, "--packets", "5e4", "--taps", 2, "--day", day, "--jobs", 1)
        return list(folder.glob("*/*"))

    return made


def test_the_command_reference_has_every_command_and_option(commands):
    text = (ROOT / "docs/commands.md").read_text()
    names = {f"`{' '.join(words)}" for words in commands}
    names |= {f"`{option}" for command in commands.values() for option in options(command) - {"--exclude"}}
    assert [name for name in sorted(names) if not re.search(re.escape(name) + "[` ]", text)] == []


def test_every_command_shown_exists_with_its_options(commands):
    lines = [(page.name, line) for page in PAGES for block in blocks(page) for line in block]
    shown = [
        (page, m[1]) for page, line in lines if (m := re.search(r"(?:^|[|&] )hypersum ([a-z][^|&>]*)", line))
    ]
    assert len(shown) > 20
    for page, line in shown:
        words = shlex.split(line, comments=True)
        command = commands.get(tuple(words[:1])) or commands.get(tuple(words[:2]))
        assert command, (page, line)
        used = {word.partition("=")[0] for word in words if word.startswith("--")}
        assert used <= options(command) | {"--help"}, (page, line)


@pytest.mark.parametrize("page", [page for page in PAGES if script(page)], ids=lambda page: page.name)
@pytest.mark.usefixtures("today")
def test_a_pages_commands_succeed(page, captures, start_cluster, tmp_path):
    if "curl" in script(page) and not shutil.which("curl"):
        pytest.skip("curl is not installed")
    cluster = start_cluster(1)
    client = Cluster(cluster.client_file)
    days = "2027-01-03", "2027-01-04", parse_day("yesterday")
    for path in chain(*map(captures, days)):
        client.upload(path.parent.name, path.name, path)
    for day in days:
        client.publish(day)
    (folder := tmp_path / "reader").mkdir()
    for name in ("client.toml", "ca.pem"):
        shutil.copy(cluster.directory / name, folder)
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "HYPERSUM_STORE": "client.toml",
        "NODE": cluster.nodes[0].address,
        "TOKEN": client.config.token,
        "no_proxy": "127.0.0.1",
    }
    try:
        done = subprocess.run(
            ["bash", "-exc", script(page)], cwd=folder, env=environment, capture_output=True, timeout=300
        )
    finally:
        for config in folder.rglob("cluster.toml"):
            local.down(config.parent)
    assert done.returncode == 0, done.stderr.decode()[-2000:]


@pytest.mark.parametrize("group", [(), ("cluster",), ("tap",), ("token",)], ids=" ".join)
def test_no_summary_is_cut_off_in_a_narrow_terminal(group, commands):
    shown = CliRunner().invoke(make_app(), [*group, "--help"], terminal_width=60).output
    helps = [command.help for words, command in commands.items() if words[:-1] == group]
    first_sentences = [text.split(". ")[0].rstrip(".") + "." for text in helps]
    assert first_sentences
    assert [text for text in first_sentences if "".join(text.split()) not in "".join(shown.split())] == []


def anchors(page):
    headings = re.findall(r"^#+ (.*)", re.sub(r"(?ms)^```.*?^```", "", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("[a-z]*/*.md"), *ROOT.glob("tests/*/*.md")]
    broken = []
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert broken == []
