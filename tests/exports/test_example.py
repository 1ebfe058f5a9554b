import json
import subprocess
import sys
from pathlib import Path

from tests.analysis.stores import publish
from tests.exports.samples import DAY, hypersum


def test_the_morning_hunt_finds_the_planted_story(tmp_path):
    scanner, controller, victims = "203.0.113.9", "192.0.2.66", ["10.1.0.7", "10.1.0.9"]
    traffic = {
        (DAY, 3): {(f"10.2.0.{n}", "198.51.100.7"): n for n in range(1, 30)},
        (DAY, 14): {(scanner, f"10.1.0.{n}"): 1 for n in range(200)}
        | {(source, scanner): 1 for source in [*victims, "10.9.9.9"]},
        (DAY, 15): {(victim, controller): 40 for victim in victims} | {("10.1.0.8", "192.0.2.1"): 99},
    }
    script = Path(__file__).parents[2] / "examples" / "morning_hunt.py"
    output = subprocess.check_output([sys.executable, script, publish(tmp_path, traffic)], text=True)
    assert f"{scanner} reached 200 addresses\nIt was active in hours [14]" in output
    assert "[('10.1.0.0/16', 200)]" in output
    assert f"2 answered: {victims}" in output
    assert f"share: [('{controller}', 2)]" in output
    assert output.split()[-3:] == [victims[1], controller, "40"]


def test_the_distributions_of_a_generated_day_are_drawn(tmp_path):
    hypersum("generate", tmp_path / "taps", "--packets", "2e5", "--taps", 1, "--day", DAY, check=True)
    hypersum("build", tmp_path / "taps", "--out", tmp_path / "store", check=True)
    script = Path(__file__).parents[2] / "examples" / "distributions.py"
    command = [sys.executable, script, tmp_path / "store", DAY, tmp_path / "day.png"]
    lines = subprocess.check_output(command, text=True).splitlines()
    stats = json.loads(hypersum("stats", DAY, "--store", tmp_path / "store", "--json").stdout)
    assert [line.split()[-1] for line in lines[:5]] == [f"{stats[n]:,}" for n in stats if "max" in n]
    found = hypersum("stats", DAY, "--store", tmp_path / "store", "--window", "2^17", "--json")
    (window,) = json.loads(found.stdout)
    assert [line.split(", to ")[1] for line in lines[5:]] == [
        f"{window[line.split()[0]]:,} in 131,072 packets" for line in lines[5:10]
    ]
    assert 0.5 < float(lines[5].split("^")[1][:4]) <= 1  # Links can't grow faster than packets.
    assert (tmp_path / "day.png").read_bytes().startswith(b"\x89PNG")
