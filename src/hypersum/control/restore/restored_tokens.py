"""The tokens of a restored catalog. None that is known to be revoked is among them, and an admin's is."""

import logging
import os
from collections.abc import Container, Iterable, Sequence

from msgspec.structs import replace

from hypersum.control.restore.histories import History, replayed
from hypersum.control.state.machine import INTERIM
from hypersum.control.state.tables import (
    FORMER_KEYS,
    MEMBERS,
    REVOKED,
    TOKENS,
    revoked_key,
    spare_name,
    token_key,
    under,
)
from hypersum.errors import HypersumError
from hypersum.node.follower import first_digest
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.protocol.api import Member, Token
from hypersum.protocol.messages import Echo
from hypersum.protocol.tls_names import key_host
from hypersum.protocol.view import Grant, Tokens

log = logging.getLogger(__name__)

FIRST_TOKEN = "first-token"  # The digest that cluster.toml had when this release first ran the catalog.
NEW_PREFIX = "new-"  # No release has generated a first token that begins with it.


def _grants(history: History) -> list[Grant]:
    grants = under(history.entries, TOKENS, Grant)
    return [grant for grant in grants if not grant.token.name.startswith(INTERIM)]


def made_by(history: History) -> dict[str, int]:
    """Return, by key, the end of a token's first batch, if that is known."""
    made, held, whole, term_id, reached = dict[str, int](), Changes(), True, "", 0
    for batch in replayed(history.batches):
        tokens = {key: value for key, value in batch.changes.puts.items() if key.startswith(TOKENS)}
        whole &= batch.after <= reached
        # A checkpoint repeats older changes, and so may a term's first batch.
        if batch.after and (whole or batch.term_id == term_id):
            made |= {key: batch.through for key, value in tokens.items() if held.puts.get(key) != value}
        held = held.then(Changes(tokens, batch.changes.deletes))
        reached, term_id = batch.through, batch.term_id if batch.after else ""
    return made


def remembered_tokens(first: History, last: Echo | None, *, gap: bool) -> Tokens | None:
    """Return those that the newest disk vouches for, if it may know more than a journal that isn't whole."""
    if not last or (not gap and first.past.includes(last.witness)):
        return None
    if last.tokens or not (last.journalled and gap):
        return last.tokens
    # The disks of 0.5.0 remember none, and any from before a gap may have been revoked in it.
    since = Changes()
    if first.gap and last.journalled <= first.past.head.commit:
        for batch in (batch for batch in replayed(first.batches) if batch.through > first.gap):
            since = since.then(batch.changes)
    return Tokens.of(under(since.puts, TOKENS, Grant))


def _made_in(side: History, first: History) -> list[Grant]:
    """Return the tokens that another history made, unless an admin whom the first had revoked may have."""
    digests = {grant.digest for grant in _grants(first)}
    others = [grant for grant in _grants(side) if grant.digest not in digests]
    revoked = ((key, value) for key, value in first.entries.items() if key.startswith(REVOKED))
    unaware = any(side.entries.get(key) != value for key, value in revoked)
    unaware |= any(grant.token.role == "admin" and not grant.term_id for grant in others)
    if unaware or not first.whole or side.is_foreign_to(first):
        return []
    return [grant for grant in others if grant.term_id]


def _revoked_in(side: History, first: History) -> list[Grant]:
    """Return the tokens that an earlier release may have revoked in another history, without a trace."""
    if not side.told or side.is_foreign_to(first) or side.was_upgraded_within(first):
        return []
    digests, parted = {grant.digest for grant in _grants(side)}, side.parted_from(first)
    lacking = (grant for grant in _grants(first) if not grant.term_id and grant.digest not in digests)
    made = made_by(first)
    return [g for g in lacking if parted is None or made.get(token_key(g.token.name), 0) <= parted]


def _is_changed(admin_token: str, history: History) -> bool:
    """An unknown digest needn't be new: earlier releases left no trace of a token that they revoked."""
    first = under(history.entries, FIRST_TOKEN, bytes)
    is_new = first != [first_digest(admin_token)] if first else admin_token.startswith(NEW_PREFIX)
    return history.whole and is_new


def restored_tokens(
    found: Sequence[History], remembered: Tokens | None, admin_token: str, now_s: float
) -> dict[str, bytes]:
    """`remembered` is what a node last saw, if that may be newer than the first history.

    `admin_token` is that of cluster.toml, for when no other is left, or an operator has changed it.
    """
    fallback = Grant(Token("admin", "admin", None, now_s), first_digest(admin_token))
    first, known = found[0], [grant for history in found for grant in _grants(history)]
    grants, made = _grants(first), [grant for side in found[1:] for grant in _made_in(side, first)]
    if remembered:
        made = made if all(map(remembered.has, grants)) else []  # A revocation was lost with the journal.
        grants = [*remembered.admins, *filter(remembered.has, known)]
    grants += made
    grants += (grant for grant in known if grant.is_revocation)  # Dropping one would let a machine in.
    revoked = {key for history in found for key in history.entries if key.startswith(REVOKED)}
    unmarked = (grant for side in found[1:] for grant in _revoked_in(side, first))
    tombstones = {revoked_key(grant.digest): records.encode((grant.token.name, "")) for grant in unmarked}
    explained, revoked = revoked, revoked | tombstones.keys()
    grants = [grant for grant in grants if revoked_key(grant.digest) not in revoked]
    if not any(grant.token.role == "admin" for grant in grants):
        if revoked_key(fallback.digest) in revoked:
            raise HypersumError(
                "every admin token has been revoked, so none would be left: put a new admin_token in the "
                "control nodes' cluster.toml, restart them, and run this again"
            )
        log.warning("no admin token is left, so the admin_token of cluster.toml is one")
        grants.insert(0, fallback)
    digest = fallback.digest
    is_known = revoked_key(digest) in revoked or any(grant.digest == digest for grant in (*known, *grants))
    if not (is_known or remembered) and _is_changed(admin_token, first):
        grants.append(replace(fallback, token=replace(fallback.token, name=f"admin-{digest[:3].hex()}")))
    kept = {grant.token.name: grant for grant in reversed(grants)}
    for grant in (grant for grant in made if grant in grants):  # It was made since the other was missed.
        if (other := kept[name := grant.token.name]).digest != grant.digest:
            spare = spare_name(name, other.digest)
            log.warning("both catalogs have made a token %s, so the lost one's is now %s", name, spare)
            kept |= {name: grant, spare: replace(other, token=replace(other.token, name=spare))}
    settled = explained | {revoked_key(grant.digest) for grant in kept.values()}
    if dropped := sorted({grant.token.name for grant in known if revoked_key(grant.digest) not in settled}):
        log.warning("these tokens are dropped, so create again any that is needed: %s", ", ".join(dropped))
    return _entries(kept.values()) | {key: value for key, value in tombstones.items() if key not in explained}


def machines_shut_out(
    revocations: Iterable[Grant], found: Sequence[History], served: Container[Grant] = ()
) -> dict[str, bytes]:
    """Return their entries. Each also reaches the keys of a lost history that it was made in ignorance of.

    Those that a lost catalog `served` were not, though a gap may hide them in its journal.
    """
    grants = {grant.token.name: grant for grant in revocations}
    for token in [grant.token for grant in grants.values() if grant not in served]:
        host = str(token.tap)
        for lost in (one.entries for one in found if not one.is_present):
            if token_key(token.name) in lost:
                continue
            dates_s = under(lost, f"{FORMER_KEYS}{host}/", int)
            dates_s += (
                one.enrolled_s for one in under(lost, MEMBERS, Member) if key_host(one.address) == host
            )
            if (later := Token.revoking(host, max(dates_s, default=0))).created_s > token.created_s:
                grants.setdefault(later.name, Grant(later, os.urandom(32)))
    return _entries(grants.values())


def interim_tokens(grants: Iterable[Grant]) -> dict[str, bytes]:
    """Return the admins' under names that last until the restore ends, so that its caller sees it do so."""
    return _entries(
        replace(grant, token=replace(grant.token, name=f"{INTERIM}{number}"))
        for number, grant in enumerate(grants)
        if grant.token.role == "admin"
    )


def _entries(grants: Iterable[Grant]) -> dict[str, bytes]:
    return {token_key(grant.token.name): records.encode(grant) for grant in grants}
