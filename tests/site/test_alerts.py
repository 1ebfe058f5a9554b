"""Prometheus's own tool says that every kind of finding raises an alert."""

import subprocess

import yaml

from hypersum.client.health import KINDS
from hypersum.deploy.setup import ALERTS
from tests.site.programs import needs

# These kinds have metrics and rules of their own, which tests/faults/test_monitoring.py raises.
OWN_RULES = {
    1: {"lost-node", "slow-node", "missing-copies", "silent-tap", "wrong-clock"},
    2: {"halted", "late-publication", "inexact", "lost-data", "unsigned-day"},
}


def case(series, value, *alerts, minutes=15):
    inputs = {"hypersum_coordinator": 1, f"hypersum_{series}": value}
    check = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{minutes}m",
        "exp_samples": [{"labels": f'{{alertname="Hypersum{name}"}}', "value": 1} for name in alerts],
    }
    series = [{"series": name, "values": f"{value}+0x{minutes}"} for name, value in inputs.items()]
    return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}


@needs("promtool")
def test_each_finding_and_a_slow_close_raise_an_alert(tmp_path):
    tests = [case("close_seconds", 5), case("close_seconds", 90, "SlowClose")]
    for home, alerts in ("", ()), ("/mnt/a", ["UnarchivedDay"]):
        tests.append(case(f'unarchived_seconds{{home="{home}"}}', 1e5, *alerts, minutes=27 * 60))
    for kind in KINDS:
        tests.append(case(series := f'health{{kind="{kind}"}}', 0))
        alerts = {1: "UnsignedDay" if kind == "unsigned-day" else "Warning", 2: "Critical"}
        tests += [
            case(series, level, alert) for level, alert in alerts.items() if kind not in OWN_RULES[level]
        ]
    (path := tmp_path / "test.yml").write_text(yaml.safe_dump({"rule_files": [str(ALERTS)], "tests": tests}))
    done = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert not done.returncode, done.stdout + done.stderr
