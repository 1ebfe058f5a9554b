"""Times a day on a cluster, and checks every answer. bench/README.md has the commands."""

import importlib
from pathlib import Path

from hypersum import generate

# Whichever release is driven, the files come from this checkout's generator. Only `check` is the release's.
generate.__path__.insert(0, str(Path(__file__).parents[2] / "src/hypersum/generate"))
importlib.import_module("hypersum.generate.folder")
del generate.__path__[0]
