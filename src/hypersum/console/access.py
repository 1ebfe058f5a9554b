"""Who may read. No answer, cached or not, leaves the console before its token has been checked.

The console's own token stands for whoever started it. With a cluster, any other token is shown to it
at every request, so that the cluster's roles and revocations apply here as they do to commands.
"""

import hmac
import re
import secrets
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from hypersum.analysis.reader.store import open_source
from hypersum.client.cluster import Cluster
from hypersum.errors import Denied, Unavailable
from hypersum.periods import parse_day
from hypersum.protocol import api
from hypersum.store.source import Source

MAX_READERS = 256  # Tokens whose connections are kept open.
OWN_PREFIX = "console-"
OWN_REFUSED = "the cluster refuses the client file that this console was started with"
PROMPT_S = 2.0  # A page asks again by itself, so it is better told of an outage than kept waiting.


class Access:
    def __init__(self, store: Path) -> None:
        self.own_token = OWN_PREFIX + secrets.token_urlsafe(24)
        self._store = store
        self._own = open_source(store)
        with suppress(Unavailable):  # The pages say so, and wait for the cluster.
            _tried(self._own)  # A store that can't be read fails here, and not in the browser.
        self._guest = lru_cache(MAX_READERS)(self._connect)

    def admit(self, token: str) -> Source:
        """Return the store as this token sees it. Fails promptly in an outage."""
        if not re.fullmatch(r"[ -~]{1,256}", token):
            raise Denied("a token is needed: open the link that `hypersum console` printed, or enter one")
        if hmac.compare_digest(token, self.own_token):
            try:
                return _tried(self._own)
            except Denied as error:
                raise Denied(f"{OWN_REFUSED}: {error}") from None
        if token.startswith(OWN_PREFIX):
            raise Denied(
                "the link is from an earlier start of the console: open the one that it printed last"
            )
        if not isinstance(self._own, Cluster):
            raise Denied("the token is wrong: open the link that `hypersum console` printed")
        return _tried(self._guest(token))

    def _connect(self, token: str) -> Cluster:
        cluster = Cluster(self._store, token=token)
        try:
            _tried(cluster)  # Only a good token takes a place in the cache.
        except BaseException:
            cluster.close()
            raise
        return cluster


def _tried(source: Source) -> Source:
    """Return a store once it has answered. Every request asks, so a cluster is asked about one day only."""
    if isinstance(source, Cluster):
        source.call(api.GetDay(parse_day("today")), patience_s=PROMPT_S)
    else:
        source.days()
    return source
