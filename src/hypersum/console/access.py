"""Who may read. No answer, cached or not, leaves the console before its token has been checked.

The console's own token stands for whoever started it. With a cluster, any other token is shown to it
at every request, so that the cluster's roles and revocations apply here as they do to commands.
"""

import hmac
import re
import secrets
from functools import lru_cache
from pathlib import Path

from hypersum.analysis.store import open_source
from hypersum.client.cluster import Cluster
from hypersum.errors import Denied
from hypersum.store.source import Source

MAX_READERS = 256  # Tokens whose connections are kept open.


class Access:
    def __init__(self, store: Path) -> None:
        self.own_token = secrets.token_urlsafe(24)
        self._store = store
        self._own = open_source(store)
        self._own.days()  # A store that can't be read fails here, and not in the browser.
        self._guest = lru_cache(MAX_READERS)(self._connect)

    def source(self, token: str) -> Source:
        """Return the store as this token sees it. Its first read raises Denied if the token is no good."""
        if not re.fullmatch(r"[ -~]{1,256}", token):
            raise Denied("a token is needed: open the link that `hypersum console` printed, or enter one")
        if hmac.compare_digest(token, self.own_token):
            return self._own
        if not isinstance(self._own, Cluster):
            raise Denied("the token is wrong: open the link that `hypersum console` printed")
        return self._guest(token)

    def _connect(self, token: str) -> Cluster:
        cluster = Cluster(self._store, token=token)
        try:
            cluster.days()  # Only a good token takes a place in the cache.
        except BaseException:
            cluster.close()
            raise
        return cluster
