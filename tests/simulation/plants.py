"""Bugs to plant in the product, to show that the simulation would notice them."""

from unittest.mock import patch

from msgspec.structs import replace

from hypersum.control import janitor
from hypersum.control.losses import Losses
from hypersum.control.redundancy import Loss
from hypersum.plan import snapshot
from hypersum.plan.day import Day
from hypersum.plan.schedule import Schedule
from hypersum.protocol.horizon import Horizon
from hypersum.protocol.placement import Layout
from hypersum.store.commits import Commits
from hypersum.work import intake
from hypersum.work.round import Round


def _double_count():
    """A leaf is added twice, and the product's own check is off."""
    add = Round.add

    def twice(self, base, leaves, *rest, **options):
        return add(self, base, [*leaves, *leaves[:1]], *rest, **options)

    return [patch.object(Round, "add", twice), patch.object(snapshot, "check", lambda *_: None)]


def _growing_file_counted_again():
    async def nothing_shared(*_, known):
        return 0

    return [patch.object(intake, "_shared_packets", nothing_shared)]


def _acknowledgement_before_commit():
    async def at_once(_):
        pass

    return [patch.object(Commits, "flush", at_once)]


def _both_attempts_count():
    on_result = Schedule.on_result

    def careless(self, attempt, result, now_s):
        won = self.results.get(attempt.task.id)
        on_result(self, attempt, result, now_s)
        if won:
            self.results[attempt.task.id] = replace(won, tiles=won.tiles + result.tiles)

    return [patch.object(Schedule, "on_result", careless), patch.object(snapshot, "check", lambda *_: None)]


def _deletion_without_abort():
    """Blobs that nothing names yet are deleted, though their upload or round may still commit."""
    audit = janitor.audit
    return [patch.object(janitor, "audit", lambda **given: audit(**given | {"horizon": Horizon(2**62)}))]


def _one_zone_holds_all():
    allowance = Layout.allowance

    def doubled(*given, **named):
        return allowance(*given, **named) + allowance(*given, **named)

    def own_zone_first(self, node):
        return sorted((m for m in self.ring if m.id != node.id), key=lambda m: m.zone != node.zone)

    return [
        patch.object(Layout, "partners", own_zone_first),
        patch.object(Layout, "allowance", doubled),
    ]


def _false_progress():
    return [patch.object(Day, "published", property(lambda day: day.receipts if day.publication else 0))]


def _give_up_unchecked():
    return [
        patch.object(Losses, "_require_loss", lambda *_: Loss()),
        patch.object(Losses, "_require_stuck", lambda *_: None),
    ]


def _salvage_drops_receipts():
    renumber = Losses._renumber

    async def without_the_last(self, day, receipts, *, afresh):
        await renumber(self, day, receipts[:-1], afresh=afresh)
        self._books.put(replace(self._books.day(day.day), receipts=len(receipts) - 1))

    return [patch.object(Losses, "_renumber", without_the_last)]


PLANTS = {
    plant.__name__[1:].replace("_", "-"): plant
    for plant in (
        *(_double_count, _growing_file_counted_again, _acknowledgement_before_commit),
        *(_both_attempts_count, _deletion_without_abort, _one_zone_holds_all, _false_progress),
        *(_give_up_unchecked, _salvage_drops_receipts),
    )
}
