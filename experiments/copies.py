"""Ways to keep captures, alternately. It needs root, and pyeclib.

    python -m experiments.copies captures --machines 16 --packets-each 7.8e6 --file-packets 2.6e6 --closes 1

The options are those of `python -m bench.day namespaces`, which checks every answer.
journal/capture-copies.md has the results.
"""

import json
import subprocess
import sys

WAYS = {
    "captures": {
        "three whole copies": ["--set=data_stripes=1"],
        "whole and 4+1": [],
        "Reed-Solomon 4+2": ["--module=experiments.reed_solomon"],
    },
}


def measure(options: list[str]) -> str:
    command = [sys.executable, "-m", "bench.day", "namespaces", "--json", *options]
    found = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    sent = found["times"][0]["bytes"]
    figures = [f"{row['what']} {row['median_s']:.2f} ({row['worst_s']:.2f}) s" for row in found["summary"]]
    figures += [f"{step} moved {gb:.2f} GB" for step, gb in found["moved_gb"].items() if step != "verify"]
    return ", ".join(
        [*figures, f"of {sent / 1e9:.2f} GB stored {found['load'][0]['used_bytes'] / sent:.2f}x"]
    )


if __name__ == "__main__":
    for _ in range(3):
        for way, options in WAYS[sys.argv[1]].items():
            print(f"{way}: {measure(options + sys.argv[2:])}", flush=True)
