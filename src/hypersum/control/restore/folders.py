"""A restore goes on only while each running node has the folder that is its disk. See `node/tenure.py`."""

from collections.abc import Sequence

from hypersum.control.restore.histories import History
from hypersum.control.state.catalog_proof import names_text
from hypersum.control.state.machine import State
from hypersum.control.state.tables import MEMBERS, under
from hypersum.errors import HypersumError
from hypersum.node.label import remedies
from hypersum.node.seat import may_have_been, unmounted_text
from hypersum.node.tenure import claims, hidden_by, may_hide
from hypersum.protocol import api
from hypersum.protocol.api.nodes import Title


def require_no_empty_folder(state: State) -> None:
    """A lost catalog can't say which disks it knew, so any empty folder may be in the place of one."""
    bare = (node for node, report in state.reports.items() if report.title == Title(has_served=False))
    if empty := sorted(node for node in bare if node not in state.down):
        raise HypersumError(f"the folder of node {names_text(empty)} is empty: {remedies()}")


def require_mounts(state: State, found: Sequence[History]) -> None:
    """The present catalog has admitted any node, since only a lost one knows the folder of each."""
    running = [member for member in state.members.values() if member.id not in state.down]
    up = {member.id for member in running}
    for history in (one for one in found if not one.is_present):
        known = list(under(history.entries, MEMBERS, api.Member))
        if any(old.seat for old in known):
            for member in running:
                for old in may_have_been(member, known):
                    if old.id == member.id or old.id not in state.members or old.id in state.down:
                        raise HypersumError(unmounted_text(member, old.id))
        by_id, silent = {old.id: old for old in known}, [old for old in known if old.id not in up]
        for member in (member for member in running if member.id in state.reports):
            title = state.reports[member.id].title
            if (own := by_id.get(member.id)) and not hidden_by(member, title, [own]):
                continue
            claimed = claims(member, known)
            if hidden := hidden_by(member, title, claimed) if claimed else may_hide(member, title, silent):
                raise HypersumError(
                    f"the folder of node {member.id} may be in the place of the disk of node {hidden[0].id}: "
                    + remedies(has_served=title.has_served)
                )
