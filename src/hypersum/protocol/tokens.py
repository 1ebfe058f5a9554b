"""Tokens' secrets. An admin's has a *limited form*, so that no worker ever sees the token itself.

The limited form is a hash of the token. It reads and sends as the token does, but opens no admin call.
"""

import hashlib
import os

ADMIN, LIMITED = "admin-", "limited-"


def new_secret(role: str) -> str:
    return ADMIN * (role == "admin") + os.urandom(32).hex()


def limited_form(secret: str) -> str:
    """Any other token is its own limited form, as are the admins' tokens of release 0.6.0."""
    return LIMITED + _hash(secret).hex() if secret.startswith(ADMIN) else secret


def token_digest(secret: str) -> bytes:
    """Return what the cluster knows a token by, in either form."""
    return _hash(limited_form(secret))


def _hash(secret: str) -> bytes:
    return hashlib.sha256(secret.encode(errors="replace")).digest()
