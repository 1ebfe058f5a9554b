"""The `admin_token` of cluster.toml, which is the first admin token until an operator puts another there.

Its record also shows whether this release has run the catalog before.
"""

import asyncio

from hypersum.control.restore.histories import UPGRADED
from hypersum.control.restore.restored import RESTORING
from hypersum.control.restore.restored_tokens import FIRST_TOKEN
from hypersum.control.state.catalog_proof import UNPROVEN
from hypersum.control.state.machine import HALTED, LINEAGE, MIGRATING
from hypersum.control.state.tables import REVOKED, TAPS, TOKENS, under
from hypersum.protocol.view import Grant
from hypersum.protocol.witness import Lineage
from hypersum.store.commits import Commits


async def settle_first_token(commits: Commits, digest: bytes) -> None:
    """Do this before a term reads its tokens. An emptied catalog that is left with none takes the file's."""
    read = commits.catalog.read
    first, halted, unproven = await asyncio.gather(*map(read, (FIRST_TOKEN, HALTED, UNPROVEN)))
    if not first:
        [lineage] = under(await read(LINEAGE), LINEAGE, Lineage)
        commits.stage({FIRST_TOKEN: digest, **({UPGRADED: lineage.ends[-1]} if lineage.ends else {})})
    is_false = not set(under(halted, HALTED, str)) <= {"", MIGRATING, RESTORING}
    if is_false or under(unproven, UNPROVEN, bool) == [True]:
        grants = [grant for grant in under(await read(TOKENS), TOKENS, Grant) if not grant.is_revocation]
        if len(grants) == 1 and grants[0].digest != digest and not (await read(TAPS) or await read(REVOKED)):
            commits.stage({FIRST_TOKEN: digest}, [TOKENS])
            await commits.flush()
