"""Bugs to plant in the product, to show that the simulation would notice them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.capture.sample import Sample
from hypersum.control.audit.auditor import Auditor
from hypersum.control.audit.compare import Audit
from hypersum.control.calls.days import Days
from hypersum.control.calls.delete_and_salvage import Losses
from hypersum.control.rounds.runner import Runner
from hypersum.matrix.summary import Summary
from hypersum.plan import snapshot
from hypersum.plan.ledger import Ledger
from hypersum.plan.schedule import Schedule
from hypersum.protocol import stripes
from hypersum.protocol.placement import Layout
from hypersum.protocol.repairs import Stock
from hypersum.protocol.watermark import Watermark
from hypersum.store.commits import Commits
from hypersum.store.index import DayIndex
from hypersum.store.journal import Journal
from hypersum.work import proving
from hypersum.work.round import Round


def _double_count():
    """A leaf is added twice, and the product's own check is off."""
    add = Round.add

    def twice(self, base, earlier, new, *rest, **options):
        new.leaves.extend(new.leaves[:1])
        return add(self, base, earlier, new, *rest, **options)

    return [patch.object(Round, "add", twice), patch.object(snapshot, "check", lambda *_: None)]


def _growing_file_counted_again():
    return [patch.object(Ledger, guard, lambda *_, **__: []) for guard in ("relatives", "at_same_time")]


def _shared_start_counted_again():
    return [patch("hypersum.plan.ledger.SHARED_START", 10**6)]


def _copy_counted_again():
    return [patch.object(Ledger, "at_same_time", lambda *_: [])]


def _sound_fork_refused():
    """Any record passes for any other."""
    every = patch.object(proving, "_holders", lambda _, theirs: set(range(len(theirs))))
    return [patch.object(Sample, "has", lambda *_: True), every]


def _answer_before_journal():
    return [patch.object(Journal, "secure", lambda journal, **_: journal._commits.flush())]


def _restore_takes_the_old_catalog():
    return [patch("hypersum.control.restore.survey.joined", lambda found: found[-1:])]


def _false_parity():
    """Both parity shards are the plain sum, on the sender and in the nodes' check alike."""
    rows = [*stripes.ROWS[:-1], stripes.ROWS[-2]]
    code = SimpleNamespace(**vars(stripes) | {"ROWS": rows})
    sender, node = (
        patch("hypersum.client.upload.bodies.stripes", code),
        patch("hypersum.node.protecting.ROWS", rows),
    )
    return [sender, node, patch("hypersum.node.assembly.is_true", lambda _: True)]


def _acknowledgement_before_commit():
    async def at_once(_):
        pass

    return [patch.object(Commits, "flush", at_once)]


def _both_attempts_count():
    on_result = Schedule.on_result

    def careless(self, attempt, result, now_s):
        won = self.results.get(attempt.task.id)
        on_result(self, attempt, result, now_s)
        if won:  # The merging of summaries would refuse the loser's own, and so hide the bug too.
            self.results[attempt.task.id] = replace(
                won,
                tiles=won.tiles + result.tiles,
                summaries=won.summaries + (Summary(),) * len(result.summaries),
            )

    checks = patch.object(snapshot, "check"), patch("hypersum.plan.pages.require_neighbours")
    # It waits for every attempt, since a loser seldom ends before its band does.
    ended = property(lambda self: len(self.results) == len(self.tasks) and not self._running)
    return [patch.multiple(Schedule, on_result=careless, finished=ended), *checks]


def _deletion_without_abort():
    """Blobs that nothing names yet are deleted, though their upload or round may still commit."""
    audit = Auditor.audit_sections
    return [
        patch.object(
            Auditor, "audit_sections", lambda self, sections, _: audit(self, sections, Watermark(2**62))
        )
    ]


def _one_zone_holds_all():
    return [patch.object(Layout, "zoned", False)]


def _surplus_deleted_too_soon():
    """Every copy but the first of a blob in trouble is taken for surplus."""
    mend = Audit._mend

    def eager(self, kept, homes, have, *, sound):
        for node in have[0][1:]:
            self.removals[node].append(kept.blobs[0])
        mend(self, kept, homes, have, sound=sound)

    return [patch.object(Audit, "_mend", eager)]


def _stale_survey():
    """A copy that an earlier survey found is taken to be there still."""
    survey, seen = Auditor._survey, {}

    async def remembering(self, nodes, sections, *to_read):
        stocks = await survey(self, nodes, sections, *to_read)
        for node, stock in stocks.items() if sections is None else ():
            before = seen.get((self, node), stock)
            stocks[node] = seen[self, node] = Stock(
                before.sizes | stock.sizes, before.verified | stock.verified
            )
        return stocks

    return [patch.object(Auditor, "_survey", remembering)]


def _unread_taken_for_lost():
    """A snapshot that a round couldn't read may be replaced by one that lacks some of it."""
    always = property(lambda _: lambda day: True, lambda *_: None)
    return [patch.object(Runner, "is_matrix_lost", always, create=True)]


def _false_progress():
    """A day with any publication is reported as having all its receipts in it."""
    status = Days.status
    return [patch.object(Days, "status", lambda *given: _all_published(status(*given)))]


def _all_published(status):
    return replace(status, published=status.receipts if status.version else 0)


def _give_up_unchecked():
    return [patch.object(Losses, "_require_stuck", return_value=[])]


def _salvage_drops_receipts():
    point = DayIndex.point

    def without_the_last(self, name, pointer, *rest):
        point(self, name, pointer, *rest)
        if pointer.left_out:
            shorter = replace(self.day(name), receipts=self.day(name).receipts - 1)
            asyncio.get_running_loop().call_later(0.2, self.put, shorter)

    return [patch.object(DayIndex, "point", without_the_last)]


PLANTS = {
    plant.__name__[1:].replace("_", "-"): plant
    for plant in (
        *(_double_count, _growing_file_counted_again, _shared_start_counted_again, _both_attempts_count),
        *(_acknowledgement_before_commit, _answer_before_journal, _restore_takes_the_old_catalog),
        *(_deletion_without_abort, _surplus_deleted_too_soon, _one_zone_holds_all, _false_parity),
        *(_false_progress, _give_up_unchecked, _salvage_drops_receipts),
        *(_stale_survey, _unread_taken_for_lost, _copy_counted_again, _sound_fork_refused),
    )
}
