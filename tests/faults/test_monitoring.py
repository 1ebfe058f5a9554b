"""The metrics of real nodes have true values, and Prometheus raises the right alerts from them."""

import os
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from hypersum.client.cluster import Cluster
from hypersum.deploy.setup import ALERTS
from hypersum.protocol import api
from hypersum.store import layout
from tests.client.commands import Traffic, wait_for

DAY, PACKETS, QUOTA_BYTES = "2020-01-01", 300, 10**9
TIMES = ("hypersum_tap_heard_seconds", "hypersum_certificate_expiry_seconds")
MINUTES = 40  # Longer than any rule waits.
PASSING = [  # Each may be true for a moment on a busy machine, and a scrape would make it last for `MINUTES`.
    f'kind="{kind}"' for kind in ("unchecked", "bad-link", "mute-node", "stalled-process", "hung-disk")
]
waited_out = []  # Scrapes of an audited cluster that only such a report kept from being used.
OTHER_ALERTS = (  # Each is raised by one made-up value among the true ones.
    ("slow_nodes", 1, "SlowNode"),
    ("halted", 1, "Halted"),
    ("late_days", 1, "LatePublication"),
    ("inexact_days", 1, "Inexact"),
    ("etcd_waiting", 1, "EtcdWaiting"),
    ("missing_copies", 1, "MissingCopies"),
    ("disk_used_bytes", 10 * QUOTA_BYTES, "DiskFilling"),
    ("disk_full", 1, "DiskFull"),
    ("disk_failing", 1, "DiskFailing"),
    ("wrong_clocks", 1, "WrongClock"),
    ("certificate_expiry_seconds", 0, "CertificateExpiring"),
)
pytestmark = pytest.mark.slow


def scrape(client, nodes):
    """Return each metric's values, by node and labels."""
    values = defaultdict(dict)
    for node in nodes:
        for family in text_string_to_metric_families(client.metrics(node.address).decode()):
            for sample in family.samples:
                values[sample.name][node.id, ",".join(f'{k}="{v}"' for k, v in sample.labels.items())] = (
                    sample.value
                )
    return values


def total(values, name):
    return sum(values[f"hypersum_{name}"].values())


def scrape_when(client, nodes, is_so):
    found = []

    def has_come():
        found[:] = [scrape(client, nodes)]
        reports = [
            labels for (_, labels), v in found[0]["hypersum_health"].items() if v and labels in PASSING
        ]
        reports += ["slow nodes"] * bool(total(found[0], "slow_nodes"))
        is_due = total(found[0], "coordinator") == 1 and is_so(found[0])
        if is_due and reports and 'kind="unchecked"' not in reports:
            waited_out.append(reports)
        return is_due and not reports

    wait_for(has_come, is_so.__name__)
    return found[0]


@pytest.fixture(scope="module")
def scrapes(start_module_cluster):
    """Of a sound cluster, one that has lost a capture, and one with a dead node and a silent tap too."""
    cluster, began_s = start_module_cluster(4, audit_every_s=1, disk_bytes=QUOTA_BYTES), time.time()
    nodes, blobs = cluster.nodes, [Path(node.dir, "blobs") for node in cluster.nodes]

    def sizes_are_true_and_nothing_is_amiss(values):
        try:
            sizes = {(f.parent.name, ""): sum(map(os.path.getsize, f.glob("*/*"))) for f in blobs}
        except FileNotFoundError:
            return False
        amiss = (total(values, name) for name in ("nodes_down", "missing_copies", "moving_bytes", "uploads"))
        return values["hypersum_disk_used_bytes"] == sizes and not any(amiss)

    def the_capture_is_lost(values):
        for path in (path for folder in blobs for path in folder.glob("captures/*")):
            path.unlink(missing_ok=True)
        return total(values, "lost_blobs") == 1 and not total(values, "nodes_down")

    def a_node_is_down(values):
        return total(values, "nodes_down") == 1

    with Cluster(cluster.client_file) as client:
        client.call(api.SetTap("north", listed=True))
        client.upload("north", "a.pcap", Traffic(DAY, PACKETS).pcap())
        client.publish(DAY)
        # If the capture were lost before this, `late-bytes` would rightly raise one more alert.
        wait_for(lambda: not layout.days(client.call(api.Backup()))[DAY].owes_table, "the day's bytes")
        sound = scrape_when(client, nodes, sizes_are_true_and_nothing_is_amiss)
        lost = scrape_when(client, nodes, the_capture_is_lost)
        client.call(api.SetTap("silent", listed=True))
        os.kill(nodes[-1].pid, signal.SIGKILL)
        return began_s, sound, lost, scrape_when(client, nodes[:-1], a_node_is_down)


def test_the_metrics_are_true(scrapes):
    began_s, sound, *_ = scrapes
    assert total(sound, "acknowledged_packets_total") == PACKETS
    assert began_s <= total(sound, "tap_heard_seconds") <= time.time()
    newest_s = max(second for second, _ in Traffic(DAY, PACKETS).packets)
    assert began_s - 1 <= newest_s + total(sound, "tap_lag_seconds") <= time.time() + 1
    for key, used in sound["hypersum_disk_used_bytes"].items():
        assert 0 < sound["hypersum_disk_free_bytes"][key] <= QUOTA_BYTES - used
        assert 89 < (sound["hypersum_certificate_expiry_seconds"][key] - began_s) / 86400 < 91


@pytest.mark.xfail(
    raises=AssertionError, reason="K3: on a busy machine, a sound node is now and then reported"
)
def test_no_sound_node_is_reported_even_for_a_moment(scrapes):
    assert not waited_out


def require_alerts(folder, values, firing, either=()):
    """Have Prometheus see these values for a while. Its clock starts at 0."""
    series = [
        {
            "series": f'{name}{{instance="{node}",{labels}}}',
            "values": f"{value - time.time() * (name in TIMES):f}+0x{MINUTES}",
        }
        for name, samples in values.items()
        for (node, labels), value in samples.items()
    ]
    check = {
        "expr": f'group by (alertname) (ALERTS{{alertstate="firing",alertname!~"{"|".join(either)}"}})',
        "eval_time": f"{MINUTES}m",
        "exp_samples": [{"labels": f'{{alertname="Hypersum{name}"}}', "value": 1} for name in firing],
    }
    tests = [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}]
    (path := folder / "test.yml").write_text(yaml.safe_dump({"rule_files": [str(ALERTS)], "tests": tests}))
    done = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True, check=False)
    assert not done.returncode, done.stdout + done.stderr


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_prometheus_raises_the_alerts_that_the_metrics_call_for(scrapes, tmp_path):
    _, sound, lost, dead = scrapes
    by_audits = "HypersumLostData", "HypersumMissingCopies"
    require_alerts(tmp_path, sound, ())
    require_alerts(tmp_path, lost, ["LostData"], either=by_audits[1:])
    require_alerts(tmp_path, dead, ["NodesDown", "SilentTap"], either=by_audits)
    require_alerts(tmp_path, {}, ["NoCoordinator"])
    for metric, value, alert in OTHER_ALERTS:
        name = f"hypersum_{metric}"
        require_alerts(tmp_path, sound | {name: dict.fromkeys(sound[name], value)}, [alert])
