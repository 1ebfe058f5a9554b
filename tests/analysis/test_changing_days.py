"""Commands, Python and the console equal a plain count, while files come late and days fill."""

import json
import random
from collections import Counter

import pytest

import hypersum
from hypersum.client.cluster import Cluster
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.analysis.stores import pcap
from tests.client.commands import wait_for
from tests.console.browsing import console
from tests.support.analysis.commands import run

DAYS = FIRST, SECOND, FILLING = "2026-03-01", "2026-03-02", "2026-03-03"
HOURS, TAPS = (0, 1, 13, 14, 23), ("east", "west")
LINKS = [(f"10.0.0.{n % 7}", f"192.0.2.{n // 7}") for n in range(50)]
LINKS += [(f"2001:db8::{n}", "2001:db8::53") for n in range(1, 9)]
ROUNDS, QUESTIONS = 3, 14


class Model:
    """Each day is the list of its files, and a version is the number of those that it has."""

    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng
        self.files, self.versions = {day: [] for day in DAYS}, {day: {} for day in DAYS}

    def send(self, day, tap):
        rows = [(hour, link, self.rng.randint(1, 99)) for hour in HOURS for link in self.rng.sample(LINKS, 3)]
        number = len(self.files[day])
        data = pcap((start_s(day) + 3600 * hour + number, *link, packets) for hour, link, packets in rows)
        self.cluster.upload(tap, f"{day}-{number}.pcap", data)
        self.files[day].append((tap, rows))

    def settle(self):
        for day in FIRST, SECOND:
            self.cluster.publish(day)
            self.versions[day][self.cluster.manifest(day).version] = len(self.files[day])
        wait_for(
            lambda: self.cluster.call(api.GetDay(FILLING)).included == len(self.files[FILLING]), "a round"
        )

    def count(self, hours, pinned, tap=None):
        """`hours` count from the first day's midnight."""
        cells = Counter()
        for at, day in enumerate(DAYS):
            for own, rows in self.files[day][: self.versions[day].get(pinned.get(day))]:
                for hour, link, packets in rows:
                    cells[link] += packets * (24 * at + hour in hours and tap in (None, own))
        return +cells


def by_link(rows, *fields):
    return {(row["src"], row["dst"]): [row[field] for field in fields] for row in rows}


@pytest.mark.filterwarnings("ignore:.*may be incomplete")
def test_every_reader_equals_the_count_of_its_versions(start_cluster):
    store, rng, opened, sizes = start_cluster(1).client_file, random.Random(7), [], Counter()

    def ask(model, running, day, version, held):
        hour, tap = rng.choice(HOURS[day == FIRST :]), rng.choice([None, None, *TAPS])
        at = 24 * DAYS.index(day) + hour
        since = min(rng.choice([1, 2, 14, 30]), at)
        now, before = (model.count(own, {day: version}, tap) for own in ([at], range(at - since, at)))
        known = model.count(range(at - since, at), {day: version})
        new = {link: [packets] for link, packets in now.items() if link not in known}
        scaled = Counter({link: max(1, int(packets / since + 0.5)) for link, packets in before.items()})
        changed = {link: [now[link], scaled[link]] for link in now | scaled if now[link] != scaled[link]}
        sizes.update(new=len(new), stale=model.count(range(at - since, at), {}).keys() != known.keys())

        line = f"{day}T{hour} --json {f'--version {version}' if version else '--so-far'}"
        line += f" --tap {tap}" * bool(tap)
        assert by_link(json.loads(run(store, f"query {line} --new-since {since}h").stdout), "packets") == new
        rows = json.loads(run(store, f"diff {line} --against {since}h").stdout)
        assert by_link(rows, "packets", "against") == changed

        array = (held.tap(tap) if tap else held).hour(hour)
        assert array.to_dict() == now
        assert {link: [packets] for link, packets in array.new(f"{since}h").to_dict().items()} == new

        query = {"day": f"{day}T{hour}", "version": version or "so-far", "tap": tap or "", "n": 99}
        assert (
            by_link(running.get("top", by="links", new_since=f"{since}h", **query)[1]["entries"], "value")
            == new
        )
        rows = running.get("changes", against_day=f"{since}h", **query)[1]["entries"]
        assert by_link(rows, "packets", "against") == changed

    with Cluster(store) as cluster, console(store) as running:
        model, python = Model(cluster, rng), hypersum.open(store)
        for _ in range(ROUNDS):
            for day, tap in rng.sample([(day, tap) for day in DAYS for tap in TAPS], len(DAYS) * len(TAPS)):
                model.send(day, tap)
            model.settle()
            opened += [(day, max(model.versions[day]), python.day(day)) for day in (FIRST, SECOND)]
            filling = FILLING, None, python.day(FILLING, so_far=True)
            for _ in range(QUESTIONS):
                ask(model, running, *rng.choice([*opened, filling, filling]))
    assert sizes["new"] > 100 and sizes["stale"] > 3, "the questions must be able to tell versions apart"
