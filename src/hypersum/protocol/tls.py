"""One certificate authority for each cluster, from which every node issues its own certificate.

A node holds the authority's key, so joining takes no further step and renewal needs no operator.
Only issuing imports `cryptography`. Keys are P-256 and ciphers AES-GCM, the cheapest to run.
"""

import hashlib
import ssl
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.periods import DAY_S
from hypersum.protocol.config import ClusterConfig, save_secret
from hypersum.store import durable

LIFETIME_S = 90 * DAY_S
RENEW_AFTER_S = 30 * DAY_S
CIPHERS = "ECDHE+AESGCM"  # For TLS 1.2, the newest that etcd 3.4 speaks.


class Label(Struct, frozen=True):
    """Heads a node's PEM file, after a checksum, so that a start needn't parse the certificate."""

    host: str
    authority: str  # A digest of its certificate.
    issued_s: float
    expires_s: float


class Identity:
    """A node's certificate, and the two contexts that present it. They are renewed in place."""

    def __init__(self, config: ClusterConfig, config_dir: Path, data_dir: Path, host: str) -> None:
        self.host = host.strip("[]")
        self.ca_path = config_dir / config.ca_certificate
        self.path = data_dir / "node.pem"  # The key and the certificate, which change in one rename.
        self._ca_key_path = config_dir / config.ca_key
        try:
            self._authority = hashlib.sha256(self.ca_path.read_bytes()).hexdigest()
            self.peer_context = ssl.create_default_context(cafile=self.ca_path)
        except OSError as error:
            raise HypersumError(f"{self.ca_path}: can't read the cluster's certificate: {error}") from error
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.server_context.num_tickets = 0  # No client of ours resumes a session.
        # A round opens up to a hundred connections. Where the system prefers P-384, each costs 5x as much.
        self.peer_context.set_ecdh_curve("prime256v1")
        for context in (self.server_context, self.peer_context):
            context.minimum_version = ssl.TLSVersion.TLSv1_2
            context.set_ciphers(CIPHERS)
        durable.make_folder(data_dir)
        try:
            self._load()
        except (OSError, ValueError, msgspec.DecodeError):  # Absent or damaged.
            self._issue(key_pem=None)
        self.renew_if_due()

    @property
    def expires_s(self) -> float:
        """When the certificate or its authority expires, in seconds since the epoch."""
        return self._label.expires_s

    def renew_if_due(self) -> bool:
        """Return whether it renewed. New connections get the new certificate, and open ones go on."""
        label = self._label
        # A clock that was far ahead has left a certificate that isn't valid yet.
        fresh = -DAY_S < time.time() - label.issued_s < RENEW_AFTER_S
        if fresh and (label.host, label.authority) == (self.host, self._authority):
            return False
        # The key stays, since OpenSSL and etcd each load it and the certificate in two steps.
        self._issue(key_pem=self._pem)
        return True

    def _load(self) -> None:
        self._pem = self.path.read_bytes()
        checksum, _, rest = self._pem.partition(b"\n")
        if checksum != _checksum(rest):
            raise ValueError(f"{self.path} is damaged")
        self._label = msgspec.json.decode(rest.partition(b"\n")[0], type=Label)
        for context in (self.server_context, self.peer_context):
            context.load_cert_chain(self.path)

    def _issue(self, key_pem: bytes | None) -> None:
        from hypersum.protocol import tls_issue

        now_s = time.time()
        try:
            authority = tls_issue.Authority.parse(self.ca_path.read_bytes(), self._ca_key_path.read_bytes())
        except (OSError, ValueError) as error:
            raise HypersumError(f"{self._ca_key_path}: can't issue a certificate: {error}") from error
        pem = authority.issue(self.host, key_pem, now_s=now_s, lifetime_s=LIFETIME_S)
        label = Label(self.host, self._authority, now_s, min(now_s + LIFETIME_S, authority.expires_s))
        rest = msgspec.json.encode(label) + b"\n" + pem
        save_secret(self.path, _checksum(rest) + b"\n" + rest)
        self._load()


def _checksum(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()
