"""Compare this reader of lists with that of release 0.6.0, which weighed headings and values.

    python -m experiments.list_readers PYTHON_OF_0.6.0 [FILE[:CHOICE]...]

It prints what each selects from some tables that have two meanings, and from the given files.
The decision is in journal/list-grammar.md.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

SHOW = """
import sys
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import range_text
from hypersum.errors import HypersumError
try:
    print(*(range_text(*ends) for ends in list(Addresses.parse(sys.argv[1:], files=True).ranges())[:5]))
except HypersumError as error:
    print("refused:", error)
"""
SAMPLES = {
    "counts": "ip,count\n10.0.0.5,7\n",
    "lengths": "network,prefix_length\n10.1.0.0,24\n",
    "inventory": "name,ip\nweb,10.0.0.5/24\n",
    "spaced:src": "     dst       src   gateway\n          10.0.0.1  10.0.1.7\n",
}


def main() -> None:
    old, *files = sys.argv[1:]
    with tempfile.TemporaryDirectory() as scratch:
        for name, text in SAMPLES.items():
            Path(scratch, name.partition(":")[0]).write_text(text)
        for name in [*(f"{scratch}/{name}" for name in SAMPLES), *files]:
            print(name)
            for reader, python in ("0.6.0", old), ("now", sys.executable):
                shown = subprocess.check_output([python, "-c", SHOW, f"@{name}"], text=True)
                print(f"  {reader:6}{shown}", end="")


if __name__ == "__main__":
    main()
