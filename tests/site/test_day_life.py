"""A day's whole life on a real node, in a seeded order, against a small model.

The model knows the day's files, each tap's last word, and what each archive was last given. Whoever reads
the day must get just those files and every withdrawal, or be told of the life that has them. Nobody gets what
the operator has deleted and replaced, and a new site gets the taps as they were last archived.
"""

import copy
import json
import os
import random
import re
import shutil
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from unittest.mock import patch

import pytest

import hypersum
from hypersum.archive.choosing import choose
from hypersum.archive.expiring import entry_of_expired
from hypersum.archive.objects import ArchiveFailure, FolderObjects
from hypersum.archive.reading import Archive, Undecided
from hypersum.archive.taps import take_taps_back
from hypersum.errors import Copy, HypersumError, NotFound, Refused
from hypersum.protocol import api
from tests.capture.counting import pairs
from tests.client.commands import Traffic, cells_of, run
from tests.ops.days import end
from tests.site.archives import Site, is_sound, view
from tests.support.site.archive_damage import lose, tile_blobs

DAY, TAPS, STEPS = "2026-08-01", ("tap0", "tap1"), 45


@dataclass
class Model:
    """What the cluster has acknowledged. It goes back with the site's disks, and the archives don't."""

    files: frozenset = frozenset()
    words: dict = field(default_factory=dict)  # By tap, True for a sign-off and False for a withdrawal.
    expired: bool = False
    taken_back: frozenset = frozenset()  # The files whose receipts have come from an archive.

    def taps(self, word):
        return {tap for tap in self.words if self.words[tap] is word}


def cells(files):
    return sum((Traffic(DAY, 100 + seed, seed).cells() for seed in files), Counter())


class Life:
    def __init__(self, site, folder, seed):
        self.site, self.folder, self.random, self.seeds = site, folder, random.Random(seed), count()
        self.words, self.asked = count(), None
        self.home, self.second = folder / "home", folder / "second"
        self.model, self.given, self.image = Model(), {}, None
        self.retracted = frozenset()  # In any history of the site.
        self.retracted_by = {}  # For each archive, those that were when it got its copy in `given`.
        self.went_back = self.has_deleted = False
        self.is_plain = True  # The site has neither gone back, nor undone a deletion with an old copy.
        self.left_standing = set()  # The lives that the archives had at a deletion without `wrong`.
        # The number of the last word on one more tap, and whether that lists it. Also as each archive has it.
        self.extra_tap = dict.fromkeys(("cluster", self.home, self.second), (-1, False))
        site.call(api.SetTap(TAPS[0], True, (*TAPS[1:], "silent")))  # So it never falls due by sign-offs.
        site.send(earlier := "2026-07-31", 0)
        site.archive(earlier, self.home, expire_here=True)

    def choices(self):
        present = bool(self.model.files) and not self.model.expired
        can_return = self.model.expired or (not self.model.files and bool(self.given))
        return {
            **{self.send: 3, self.sign_off: 3, self.withdraw: 2, self.kill: 0.5, self.restore: 0.5},
            **{self.archive: 3 * bool(self.model.files), self.expire: 3 * present, self.delete: present},
            **{self.cut_a_run_short: present, self.take_back: 4 * can_return, self.image_or_roll_back: 1},
            **{self.kill_a_take_back: can_return, self.publish_late: present, self.lose_and_mend: present},
            **{self.correct: 2 * present, self.list_or_retire: 1, self.remove_old_ids: 0.5},
            self.retract: 3 * present,
        }

    def send(self):
        seed = self.random.choice([next(self.seeds), *sorted(self.model.files)[:1]])
        if self.model.expired:
            with pytest.raises(Refused, match="expired into an archive"):
                self.site.send(DAY, seed, size=100 + seed)
        else:
            self.site.send(DAY, seed, size=100 + seed)
            self.model.files |= {seed}

    def publish_late(self):
        """Other steps come between a file's acknowledgement and its publication."""
        seed = next(self.seeds)
        self.site.client.upload(f"tap{seed}", "file", Traffic(DAY, 100 + seed, seed).pcap())
        self.model.files |= {seed}
        self.random.choice([self.sign_off, self.withdraw, self.kill, self.restore])()
        self.site.publish(DAY)

    def sign_off(self):
        self.site.call(api.SignOff(tap := self.random.choice(TAPS), DAY))
        self.model.words[tap] = True

    def withdraw(self):
        self.site.call(api.WithdrawSignOff(tap := self.random.choice(TAPS), DAY))
        self.model.words[tap] = False

    def archive(self, place=None):
        place = place or self.random.choice([self.home, self.second])
        outcome = self.site.outcomes(DAY, place, check=True)[DAY]
        self.extra_tap[place] = max(self.extra_tap[place], self.extra_tap["cluster"])
        if outcome.error:
            assert self.model.expired and place == self.second and "another archive" in outcome.error
            return
        assert self.model.expired <= outcome.expired <= (self.model.expired or place == self.home)
        self.model.expired = outcome.expired
        if outcome.outdated:  # The site has gone back to before a deletion, and the archive hasn't.
            assert self.went_back and self.has_deleted and not outcome.expired
            lives = {f"{place}#{entry.life}" for entry in Archive(place).entries_of(DAY)}
            assert any(cells_of(life, DAY) >= cells(self.model.files) for life in lives)
            return
        # After a roll-back, the archive may rightly have gone on from what the cluster knows.
        lives = [f"{place}#{entry.life}" for entry in Archive(place).newest(DAY)]
        fits = (lambda own, sent: own >= sent) if self.went_back else (lambda own, sent: own == sent)
        right = [life for life in lives if fits(cells_of(life, DAY), cells(self.model.files))]
        assert right
        assert self.went_back or any(self.tells_of_withdrawals(life) for life in right)
        self.given[place], self.retracted_by[place] = (right[0], cells_of(right[0], DAY)), self.retracted
        if outcome.undecided:
            assert not self.is_plain or self.left_standing.intersection(lives)
            assert all(life in outcome.undecided for life in lives)
            with pytest.raises(Undecided):
                view(place, DAY)
            if not self.went_back:
                choose(Archive(right[0]), DAY)
                assert cells_of(place, DAY) == cells(self.model.files)
        else:
            assert fits(cells_of(place, DAY), self.surely_right())
            assert len({*lives} - {*view(place, DAY).manifests[DAY].other_lives}) == 1

    def correct(self):
        """A file was wrong, so the day is deleted and sent again without it."""
        kept = sorted(self.model.files)[1:] or [next(self.seeds)]
        self.delete(wrong=True)
        for seed in kept:
            self.site.send(DAY, seed, size=100 + seed)
        self.model.files = frozenset(kept)

    def retract(self):
        """A file was wrong, so it is taken out, perhaps after an archive has got it."""
        self.site.send(DAY, seed := next(self.seeds), size=100 + seed)
        self.model.files |= {seed}
        if self.random.random() < 0.5:
            self.archive(self.second)
        wrong, store = self.random.choice(sorted(self.model.files)), hypersum.open(self.site.store)
        if self.random.random() < 0.3:  # It then goes by the table.
            self.site.drop_captures(DAY)
        if is_taken_back := wrong in self.model.taken_back:
            with pytest.raises(HypersumError, match=f"tap{wrong}/file from an archive"):
                store.retract(DAY, file=f"tap{wrong}/file")
        store.retract(DAY, file=f"tap{wrong}/file", equal_too=is_taken_back)
        self.model.files, self.retracted = self.model.files - {wrong}, self.retracted | {wrong}
        self.random.choice([self.kill, self.restore, self.sign_off])()
        self.site.publish(DAY)
        with pytest.raises(Copy):
            self.site.send(DAY, wrong, size=100 + wrong)

    def surely_right(self):
        """A site that has gone back may have a file again, which an archive knows to be retracted."""
        return cells(self.model.files - self.retracted if self.went_back else self.model.files)

    def list_or_retire(self):
        is_listed = "extra" in self.listed_taps(self.site)
        self.site.call(api.SetTap("extra", not is_listed))
        self.extra_tap["cluster"] = next(self.words), not is_listed

    def listed_taps(self, site):
        return {tap.name for tap in site.call(api.ListTaps()) if tap.listed}

    def remove_old_ids(self):
        """As a rule by age would, once a run has renewed them."""
        for path in sorted((self.home / "id").iterdir())[:-1]:
            path.unlink()

    def cut_a_run_short(self):
        room, create = iter(range(self.random.randrange(6))), FolderObjects.create

        def create_or_die(objects, key, data):
            if next(room, None) is None:
                raise ArchiveFailure("killed")
            create(objects, key, data)

        with patch.object(FolderObjects, "create", create_or_die), suppress(ArchiveFailure):
            self.site.outcomes(DAY, self.second)
        self.given.pop(self.second, None)

    def kill_a_take_back(self):
        """All its blobs are stored, and the node dies before it is asked to name them."""
        call = self.site.client.call

        def call_or_die(one, **options):
            if isinstance(one, api.TakeBack):
                raise ArchiveFailure("killed")
            return call(one, **options)

        life, _ = self.given[self.random.choice(sorted(self.given))]
        with patch.object(self.site.client, "call", call_or_die), pytest.raises(HypersumError):
            self.site.take_back(DAY, life)
        self.kill()

    def lose_and_mend(self):
        self.archive(self.second)
        self.site.drop_captures(DAY)
        manifest = self.site.client.manifest(DAY)
        blobs = sorted({*tile_blobs(self.site, DAY), *(part.ref.blob for part in manifest.parts())})
        lose(self.site, DAY, [blobs[int(self.random.random() * len(blobs))]])
        self.site.take_back(DAY, self.second)
        self.note_archived_withdrawals(self.second)

    def expire(self):
        if len(self.model.files) % 2 == 0 and not self.went_back:  # For room, with its captures.
            self.archive(self.home)
            run("delete", DAY, "--store", self.site.store, code=int(self.model.expired))
            self.model.expired = True
        else:
            self.site.drop_captures(DAY)
        self.archive(self.home)
        assert self.model.expired or self.went_back

    def take_back(self):
        place = self.random.choice(sorted(self.given))
        life, expected = self.given[place]
        try:
            self.site.take_back(DAY, place if self.model.expired else life)
        except HypersumError as error:
            if "was retracted" in str(error):
                assert self.retracted and not self.model.expired
                assert self.went_back or self.retracted != self.retracted_by[place]
                return
            is_old = place == self.second and "lacks" in str(error)
            assert self.model.expired and (is_old or (self.went_back and "several" in str(error)))
            return
        self.is_plain &= self.model.expired
        if self.model.expired and not self.went_back:
            expected = cells(self.model.files)
        elif self.model.expired:
            assert (expected := cells_of(self.site.store, DAY)) >= self.surely_right()
        files = frozenset(int(receipt.tap[3:]) for receipt in self.site.client.receipts(DAY) if receipt.tap)
        assert cells(files) == expected and (self.went_back or not files & self.retracted)
        self.model.files, self.model.taken_back, self.model.expired = files, files, False
        self.note_archived_withdrawals(place)

    def note_archived_withdrawals(self, place):
        """A sign-off that can't be shown to have followed an archive's withdrawal gives way to it."""
        for tap in self.model.taps(True) - set(self.site.signed_off(DAY)):
            archive = Archive(place)
            assert any(tap in archive.version(entry).withdrawals for entry in archive.entries_of(DAY))
            assert self.went_back or self.has_deleted
            self.model.words[tap] = False

    def delete(self, wrong=False):
        self.site.call(api.Delete(DAY, wrong=wrong, unarchived=not wrong))
        for place in () if wrong else (self.home, self.second):
            self.left_standing |= {f"{place}#{entry.life}" for entry in Archive(place).entries_of(DAY)}
        self.model, self.has_deleted = Model(words=dict.fromkeys(self.model.taps(False), False)), True

    def kill(self):
        end(*self.site.cluster.nodes)
        self.site.restart(lambda _: None)

    def restore(self):
        backup = self.folder / "backup"
        if self.went_back or not backup.exists():  # Otherwise it is an old one.
            backup.unlink(missing_ok=True)
            run("cluster", "backup", backup, "--store", self.site.store)
        self.site.restart(lambda folder: [path.unlink() for path in folder.glob("catalog.sqlite*")])
        run("cluster", "restore", backup, "--store", self.site.store)

    def image_or_roll_back(self):
        if self.image and self.random.random() < 0.7:
            go_back, model, self.extra_tap["cluster"] = self.image
            go_back()
            self.model, self.went_back = copy.deepcopy(model), True
            self.is_plain = False
        else:
            shutil.rmtree(self.folder / "image", ignore_errors=True)
            self.image = (
                self.site.image(self.folder / "image"),
                copy.deepcopy(self.model),
                self.extra_tap["cluster"],
            )

    def grow_old(self):
        """However the day has lived, thinning changes no link, and its removal fails no later run."""

        def links():
            return [pair for chunk in view(self.site.store, DAY).cells() for pair in pairs(chunk)]

        if not self.model.files:
            self.send()
        if not self.model.expired:
            self.expire()
        if not self.model.expired or self.is_set_aside() or self.is_replaced() or self.is_passed_over():
            return
        before = links()
        self.site.send_today()
        self.site.set_policy(keep_hours_days=1)
        assert self.site.archive(DAY, self.home, check=True).thinned or self.went_back
        assert links() == before and is_sound(self.site.store, DAY)
        assert not self.site.archive(DAY, self.home, check=True).thinned
        self.site.set_policy(keep_archived_days=1)
        assert [self.site.archive(DAY, self.home).removed for _ in "12"] == [True, False]
        assert not [path for path in self.home.rglob("*") if path.is_file() and DAY in str(path)]

    def tells_of_withdrawals(self, store):
        return self.model.taps(False) <= set(view(store, DAY).manifests[DAY].unsigned_taps)

    def expired_entry(self, verdict):
        [held] = (one for one in self.site.call(api.ListVersions()) if one.day == DAY)
        return verdict(archive := Archive(self.home), entry_of_expired(archive, held))

    def is_set_aside(self):
        return self.expired_entry(Archive.is_set_aside)

    def is_replaced(self):
        """By the cells of each, no life that the home's readers may get has those of the one that expired."""
        own = cells_of(f"{self.home}#{self.expired_entry(lambda _, entry: entry.life)}", DAY)
        return all(cells_of(life, DAY) != own for life in self.offered_lives())

    def offered_lives(self):
        """Those that a reader of the home gets or is told of."""
        try:
            return [self.home, *view(self.home, DAY).manifests[DAY].other_lives]
        except Undecided as refusal:
            return re.findall(r"(\S+#[0-9a-f.-]+) \(", str(refusal)) * ("several lives" in str(refusal))

    def is_passed_over(self):
        """By the cells of each, the home's readers don't get the life as which the day expired."""
        life = self.expired_entry(lambda _, entry: entry.life)
        with suppress(Undecided):
            return cells_of(self.home, DAY) != cells_of(f"{self.home}#{life}", DAY)
        return True

    def check(self):
        signed_off = set(self.site.signed_off(DAY))
        assert self.model.taps(True) <= signed_off and not self.model.taps(False) & signed_off
        if not self.model.files:
            with pytest.raises(NotFound):
                self.site.client.manifest(DAY)
        elif self.model.expired and self.is_set_aside():
            assert self.went_back and self.has_deleted
            with pytest.raises(NotFound, match="another life"):
                self.site.client.manifest(DAY)
        elif self.model.expired and self.is_replaced():
            assert self.went_back
            with pytest.raises(NotFound, match="a later life"):
                self.site.client.manifest(DAY)
        elif self.model.expired and self.is_passed_over():
            assert self.went_back
            with pytest.raises(NotFound, match=r"readers get other files|several lives"):
                self.site.client.manifest(DAY)
        elif self.model.expired and self.went_back:  # Its life may have gone on in the home.
            assert cells_of(self.site.store, DAY) >= self.surely_right()
        else:  # An expired day is read from the home.
            assert cells_of(self.site.store, DAY) == cells(self.model.files)
            assert self.tells_of_withdrawals(self.site.store)
            if (state := (self.model.files, self.model.expired)) != self.asked:
                self.asked, question = state, {"question": "rates", "days": DAY}
                rows = json.loads(self.site.client.ask(question))["answer"]
                assert sum(row["packets"] for row in rows) == cells(self.model.files).total()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(int(os.environ.get("HYPERSUM_LIVES", 2))))
def test_a_day_stays_the_same_day_through_any_order_of_its_life(start_cluster, tmp_path, seed):
    life = Life(Site(start_cluster), tmp_path, seed)
    for _ in range(STEPS):
        [step] = life.random.choices(*zip(*life.choices().items(), strict=True))
        print(step.__name__, life.model)
        step()
        life.check()
    lives = {f"{place}#{entry.life}" for place in life.given for entry in Archive(place).entries_of(DAY)}
    assert all(is_sound(one, DAY) for one in lives)
    take_taps_back((new := Site(start_cluster)).client, Archive(life.home))
    extra = ["extra"] * life.extra_tap[life.home][1]
    assert life.listed_taps(new) == {*TAPS, "silent", *extra}
    life.grow_old()
