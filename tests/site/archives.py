"""A site of one node whose days may expire at once, driven as an operator and its taps would."""

import re
import shutil
from collections import Counter
from datetime import UTC, datetime

import pytest

from hypersum.analysis.query.verify import verify
from hypersum.analysis.reader.measured import wait_for as wait_for_bytes
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.archive.copying import all_sound, copy_days
from hypersum.archive.reading import Archive, Undecided
from hypersum.archive.taking_back import take_days_back
from hypersum.deploy import local
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of
from tests.ops.days import connect


def view(place, day, **options):
    return View.open(open_source(place), Selection.parse(day, **options))


def is_sound(place, day):
    return verify(view(place, day), day, deep=True).problems == []


def undecided_lives(place, day):
    """Check that readers are refused and told of each life, and return those addresses, the largest first."""
    lives = [f"{place}#{entry.life}" for entry in Archive(place).newest(day)]
    with pytest.raises(Undecided) as refusal:
        cells_of(place, day)
    assert all(f"{life} (" in str(refusal.value) for life in lives)
    return lives


class Site:
    def __init__(self, start_cluster, nodes=1, **settings):
        self.cluster = start_cluster(nodes, keep_days=1e-9, audit_every_s=0.5, **settings)
        self.client, self.store = connect(self.cluster), self.cluster.client_file

    def call(self, call):
        return self.client.call(call, busy_s=60)

    def send(self, day, *seeds, size=300):
        """Publish a file of `tapSEED` for each seed, with its bytes, and return their cells."""
        files = [Traffic(day, size, seed) for seed in seeds]
        for seed, traffic in zip(seeds, files, strict=True):
            self.client.upload(f"tap{seed}", "file", traffic.pcap())
        self.publish(day)
        return sum((traffic.cells() for traffic in files), Counter())

    def publish(self, day):
        self.client.publish(day)
        wait_for_bytes(self.client, self.client.manifest(day), may_move=True)

    def outcomes(self, days, place, **options):
        return {one.day: one for one in copy_days(self.client, days, Archive(place), **options)}

    def archive(self, day, place, **options):
        all_sound((outcomes := self.outcomes(day, place, **options)).values())
        return outcomes[day]

    def drop_captures(self, day):
        self.call(api.Delete(day, captures_only=True))

    def expire(self, day, place):
        self.drop_captures(day)
        assert self.archive(day, place, expire_here=True).expired

    def take_back(self, day, place):
        return all_sound(take_days_back(self.client, day, Archive(place)))[0]

    def signed_off(self, day):
        return self.call(api.GetDay(day)).signed_off

    def restart(self, step):
        local.down(self.cluster.directory)
        step(self.cluster.directory)
        self.cluster = local.up(self.cluster.directory)
        self.client = connect(self.cluster)

    def send_whole(self, day):
        """A day ages only as later ones are published and signed off."""
        self.send(day, 0)
        self.call(api.SignOff("tap0", day))

    def send_today(self):
        self.send_whole(today := datetime.now(UTC).date().isoformat())
        return today

    def set_policy(self, **settings):
        def rewrite(folder):
            text = re.sub(
                r"(?m)^keep_(hours|archived)_days = .*\n", "", (folder / "cluster.toml").read_text()
            )
            lines = "".join(f"{name} = {value}\n" for name, value in settings.items())
            (folder / "cluster.toml").write_text(text.replace("[settings]\n", f"[settings]\n{lines}"))

        self.restart(rewrite)

    def image(self, path):
        """Return a function that puts the whole site back to this moment."""

        def go_back(folder):
            shutil.rmtree(folder)
            shutil.copytree(path, folder)

        self.restart(lambda folder: shutil.copytree(folder, path))
        return lambda: self.restart(go_back)
