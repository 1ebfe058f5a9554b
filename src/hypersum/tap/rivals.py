"""Which files other clusters still need. Only a proof of each cluster that claims a file lets it go.

A claim is in the state folder (`state.py`), and posted among the files (`posts.py`). Either is enough, and
one that can't be read keeps every file. The proof is in that cluster's ledger, or beside its posted claim.
"""

import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from hypersum import paths
from hypersum.protocol.config import ClientConfig
from hypersum.store import durable
from hypersum.tap import posts, state
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.file import File, State

if TYPE_CHECKING:  # Few commands need it, and it brings SQLite.
    from hypersum.tap.ledger import Ledger

TAKE_OVER = "give --take-over if it has ended for good"


class _Need(NamedTuple):
    """What one claim asks for."""

    cluster: str  # Its key.
    files: Sequence[File]
    until_archived: bool
    client_file: bytes
    advice: str
    post: tuple[Path, posts.Post] | None = None


def posted_over(config: ClientConfig, folders: Iterable[Path]) -> Iterator[tuple[str, Path, posts.Post]]:
    """Yield other clusters' claims in or above these real folders, outer ones first, each with its key."""
    own, digests = state.cluster_of(config), set(state.digests_of(config))
    own_keys = set(map(posts.key_of, (own, *digests)))
    for place in sorted({place for folder in folders for place in (folder, *folder.parents)}):
        for path, post in posts.posted_in(place):
            if (
                posts.is_mark(path)
                and paths.exists(_ending_of(path, post))
                and not posts.is_renewed(path, post)
            ):
                continue
            cluster = state.cluster_known_by(*post.digests) if post.watcher else post.cluster
            if digests.isdisjoint(post.digests) and own_keys.isdisjoint(
                map(posts.key_of, (post.cluster, cluster))
            ):
                yield posts.key_of(cluster), path, post


def _ending_of(path: Path, mark: posts.Post) -> Path:
    return state.state_folder() / f"ended-mark-{digest_of((path, mark.watcher, mark.marking))}"


def end(path: Path, post: posts.Post) -> None:
    """End a posted claim. A mark that stays is ended for this state folder, until its watcher returns."""
    try:
        posts.take_down(path)
    except OSError:
        if not posts.is_mark(path):
            raise
        state.state_folder().mkdir(parents=True, exist_ok=True)
        with durable.writing(_ending_of(path, post)):
            pass


def is_running(path: Path, post: posts.Post) -> bool:
    """Return whether its watcher may be watching there. Of another state folder's, only its time tells."""
    if not state.is_known(post.watcher):
        return posts.is_renewed(path, post)
    own = (claim for _, watcher, claim in state.claims() if watcher == post.watcher)
    return state.is_running(post.watcher) and all(claim.reaches(path.parents[1]) for claim in own)


class Rivals:
    """The other clusters of one command."""

    def __init__(self, config: ClientConfig, cluster: str, on_note: Callable[[str], None]) -> None:
        self._config, self._cluster, self._note_once = config, cluster, cache(on_note)
        self._ledgers: dict[Path, Ledger] = {}
        self.exist = False  # Some claim has been met.

    def wanted(self, tap: str, files: Mapping[Path, File]) -> tuple[set[Path], set[Path]]:
        """Return those of a tap's acknowledged files that they have yet to send, and those to archive."""
        sent = [file for file in files.values() if file.state is State.ACKNOWLEDGED]
        wanted, unarchived = set[Path](), set[Path]()
        try:
            needs = [*self._noted(tap, sent), *self._posted(sent)] if sent else []
            proofs = self._proofs(needs)
        except OSError as error:
            self._note_once(f"nothing is removed, since another cluster's watcher may need it: {error}")
            return set(files), set()
        explained = set[str]()
        for need in needs:
            self.exist, has = True, proofs[need.cluster]
            unsent = {file.path for file in need.files if posts.proof_of(file) not in has}
            waiting = need.files if need.until_archived else ()
            kept = {file.path for file in waiting if posts.proof_of(file, is_archived=True) not in has}
            wanted, unarchived = wanted | unsent, unarchived | (kept - unsent)
            if (unsent or kept) and need.cluster not in explained:
                explained.add(need.cluster)
                store = os.fsdecode(need.client_file) or "another cluster"
                text = f"files are kept until the watcher for {store} has sent them"
                self._note_once(text + ", and its archive has their days" * need.until_archived + need.advice)
        return wanted, unarchived

    def _noted(self, tap: str, sent: Sequence[File]) -> Iterator[_Need]:
        for cluster, watcher, claim, sharing in state.rivals(self._cluster):
            reaches = cache(claim.reaches)
            is_shared = any(tap in one.taps and tap in claim.taps for one in sharing.values())
            if not (claimed := [file for file in sent if is_shared or reaches(file.folder)]):
                continue
            advice = ""
            if watcher.startswith("watch-"):
                advice = f". It left {state.state_folder() / watcher}.sqlite: start it with this release, or "
                advice += TAKE_OVER
            elif not state.is_running(watcher):
                advice = f". It has stopped: start it, or {TAKE_OVER}"
            elif not any(reaches(file.folder) for file in claimed):
                advice = (
                    ". It watches another folder: give it this one, or give --take-over if they have parted"
                )
            yield _Need(posts.key_of(cluster), claimed, claim.until_archived, claim.client_file, advice)

    def _posted(self, sent: Sequence[File]) -> Iterator[_Need]:
        folders, met = {file.folder for file in sent}, set[tuple[str, Path]]()
        for cluster, path, post in posted_over(self._config, folders):
            if posts.is_mark(path) and any((cluster, folder) in met for folder in path.parents):
                continue  # It says no more, and would get a hidden folder.
            met.add((cluster, path.parents[1]))
            below = {folder for folder in folders if folder.is_relative_to(path.parents[1])}
            advice = "" if is_running(path, post) else f". It has stopped: start it, or {TAKE_OVER}"
            claimed = [file for file in sent if file.folder in below]
            yield _Need(cluster, claimed, post.until_archived, post.client_file, advice, (path, post))

    def _proofs(self, needs: Sequence[_Need]) -> dict[str, set[bytes]]:
        found, ledgers_of = defaultdict[str, set[bytes]](set), cache(self._ledgers_of)
        for need in needs:
            if need.post:
                (path, post), kinds = need.post, {False, need.until_archived}
                sought = (posts.proof_of(file, is_archived=kind) for file in need.files for kind in kinds)
                found[need.cluster] |= posts.proofs_beside(path) | posts.locked_proofs(
                    path, post.cluster, sought
                )
            for ledger in ledgers_of(need.cluster):
                for file in need.files:
                    if (one := ledger.book.files.get(file.key)) and one.state is State.ACKNOWLEDGED:
                        found[need.cluster] |= {
                            posts.proof_of(file),
                            posts.proof_of(file, is_archived=one.is_archived),
                        }
        return found

    def _ledgers_of(self, cluster: str) -> "list[Ledger]":
        from hypersum.tap.ledger import Ledger

        found = paths.listed(state.state_folder(), f"ledger-{cluster}*.sqlite")
        self._ledgers |= {path: Ledger(path) for path in found if path not in self._ledgers}
        return [self._ledgers[path] for path in found if self._ledgers[path].read()]
