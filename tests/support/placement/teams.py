"""Enrolling a site in teams."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from hypersum.plan.bands import teams_of
from hypersum.protocol.tls_issue import Authority
from hypersum.protocol.tls_names import CONTROL_NAME


def enroll_in_teams_of_three():
    """Give the simulated machines real keys. Return what issues one for a host, as of some time."""
    authority, now_s = Authority.create("simulated"), int(time.time())

    def identity(host, issued_s=now_s):
        names = [CONTROL_NAME] * (host < "n3")
        return SimpleNamespace(
            pem=authority.issue(host, None, names, now_s=issued_s, lifetime_s=1e8),
            ca_pem=authority.to_pem()[0],
            host=host,
            enrolled_s=issued_s,
            expires_s=4e9,
            peer_context=None,
            renew_if_due=lambda: None,
        )

    patches = asyncio.get_running_loop().patches
    patches.enter_context(patch("hypersum.server.node.Identity", lambda *given: identity(given[3])))
    patches.enter_context(patch("hypersum.protocol.placement.teams_of", partial(teams_of, size=3)))
    return identity
