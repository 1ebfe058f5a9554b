"""Running the reading commands as users type them."""

import json
import shlex

from typer.testing import CliRunner

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.cli.common import EMPTY_AND_INCOMPLETE
from hypersum.cli.main import make_app
from tests.analysis import oracle
from tests.analysis.oracle import DAYS
from tests.analysis.stores import ARP

DAY = DAYS[1]
SMALL = {(DAY, 1): {("10.0.0.1", "10.0.0.2"): 3, ARP: 1}, (DAY, 2): {("10.0.0.1", "10.0.0.3"): 4}}


def run(store, line):
    words = shlex.split(line)
    return CliRunner().invoke(make_app(words[0]), [*words, "--store", str(store)], catch_exceptions=False)


def read(store, line):
    """Return a command's JSON. An empty answer is [], whether or not its time has gaps."""
    result = run(store, line + " --json")
    if result.exit_code == EMPTY_AND_INCOMPLETE:
        assert list(json.loads(result.stdout)) == ["caveats"]
        return []
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def counted_again(tmp_path, capture):
    build([capture], tmp_path / "again", jobs=1)
    source = open_source(tmp_path / "again")
    return dict(oracle.listed(View.open(source, Selection(tuple(info.day for info in source.days())))))
