"""The packets behind a selection, as pcapng. Leaves say which captures are worth reading.

The result is checked against the matrix, so a capture that is gone is never passed over in silence.
"""

from collections.abc import Sequence
from typing import BinaryIO

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from hypersum.analysis.addresses import Words
from hypersum.analysis.receipts import Receipts
from hypersum.analysis.rows import passing
from hypersum.analysis.sweep import any_selected
from hypersum.analysis.view import View, each
from hypersum.capture.evidence import PcapngWriter, copy_piece
from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.matrix.keys import Section
from hypersum.periods import start_s
from hypersum.plan.receipt import Receipt
from hypersum.store.originals import identities_of
from hypersum.work.pieces import first_carry


class Evidence(Struct):
    expected: int = 0  # Packets, according to the matrix.
    packets: int = 0
    captures: int = 0
    missing: list[str] = []


def write_packets(view: View, file: BinaryIO) -> Evidence:
    """Write them capture by capture. Raises NotFound if there were some, and none is still kept."""
    writer, evidence = PcapngWriter(file), Evidence()
    for day in view.manifests:
        hours = view.selection.hours
        totals = each(
            lambda part: part.totals().packets, [view.where(days=(day,), hours=(h,)) for h in hours]
        )
        evidence.expected += sum(totals)
        first_hour = start_s(day) // 3600
        epoch_hours = [first_hour + hour for hour, packets in zip(hours, totals, strict=True) if packets]
        listed = Receipts(view.source, view.manifests[day])
        for receipt in _worth_reading(view, listed.included, epoch_hours):
            _copy(view, listed, receipt, epoch_hours, writer, evidence)
    if evidence.packets > evidence.expected or (
        evidence.packets < evidence.expected and not evidence.missing
    ):
        raise InvariantError(
            f"the captures hold {evidence.packets:,} selected packets and the matrix {evidence.expected:,}: "
            "run `hypersum verify --deep`"
        )
    if evidence.expected and not evidence.packets:
        raise NotFound(
            f"none of the {evidence.expected:,} selected packets is still kept: {evidence.missing[0]}"
        )
    return evidence


def _worth_reading(view: View, included: Sequence[Receipt], epoch_hours: Sequence[int]) -> list[Receipt]:
    def may_hold(receipt: Receipt) -> bool:
        pieces = receipt.segment.pieces
        leaves = [leaf.ref for piece in pieces for leaf in piece.leaves if leaf.epoch_hour in epoch_hours]
        try:
            return not leaves or any_selected(view.source, leaves, view.selection.filter)
        except (NotFound, Unavailable, Corrupt):  # A leaf has one copy, and expires with its capture.
            return True

    receipts = [r for r in included if any(count.epoch_hour in epoch_hours for count in r.hours)]
    found = [receipt for receipt, held in zip(receipts, each(may_hold, receipts, 16), strict=True) if held]
    return sorted(found, key=lambda receipt: receipt.hours[0].first_s)


def _copy(
    view: View,
    listed: Receipts,
    receipt: Receipt,
    epoch_hours: Sequence[int],
    writer: PcapngWriter,
    evidence: Evidence,
) -> None:
    def wanted(section: Section, keys: Words, hours: NDArray[np.int64]) -> NDArray[np.bool_]:
        return passing(section, keys, view.selection.filter) & np.isin(hours, epoch_hours)

    def open_capture(current: Receipt) -> BinaryIO:
        if current.segment.path:  # Its tap may have reused the name since.
            identities_of(current.segment, ())
        return view.source.capture(current)

    try:
        stream = listed.use(receipt, open_capture)
    except NotFound as error:
        evidence.missing.append(str(error))
        return
    with stream:
        span = {"skip": receipt.first, "end": receipt.segment.end}
        name = f"{receipt.tap}/{receipt.name}"
        evidence.packets += copy_piece(
            stream,
            first_carry(receipt.segment.parent),
            last=True,
            writer=writer,
            wanted=wanted,
            comment=name,
            **span,
        )
    evidence.captures += 1
