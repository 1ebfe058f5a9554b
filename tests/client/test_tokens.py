"""`token create --out` keeps its file unless the token is known not to exist."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hypersum.client import tokens
from hypersum.errors import HypersumError
from hypersum.protocol import api


@pytest.mark.parametrize(("refusal", "stays"), [(f"it {api.UNDECIDED}", True), ("the name is taken", False)])
def test_the_file_of_a_token_that_may_exist_stays(fakes, tmp_path, refusal, stays):
    config, out = fakes.client(fakes.node()).config, tmp_path / "east.toml"
    cluster = SimpleNamespace(config=config, call=Mock(side_effect=HypersumError(refusal)))
    with pytest.raises(HypersumError, match=refusal):
        tokens.create(cluster, "east", "tap", None, out)
    assert out.exists() == stays
