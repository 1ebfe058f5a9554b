"""Write 16 days of `generate --profile lifelike`, of which three in the second week have every incident.

python -m bench.networks.offices DIR --seed 1
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

DAYS = [f"2027-01-{number:02}" for number in range(4, 20)]
TROUBLED = DAYS[8], DAYS[12], DAYS[14]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", default="1")
    args, incidents = parser.parse_args(), []
    for day in DAYS:
        options = f"--profile lifelike --packets 3e6 --day {day} --seed {args.seed} --incidents"
        words = ["generate", args.dir, *options.split(), "all" if day in TROUBLED else "none"]
        subprocess.run([sys.executable, "-m", "hypersum", *words], check=True, capture_output=True)
        truth = json.loads((path := args.dir / "truth.json").read_text())
        incidents += (incident | {"day": day} for incident in truth["incidents"])
        path.unlink()
    quiet = [day for day in DAYS[7:] if day not in TROUBLED]
    path.write_text(json.dumps({"home": truth["home"], "incidents": incidents, "quiet_days": quiet}))


if __name__ == "__main__":
    main()
