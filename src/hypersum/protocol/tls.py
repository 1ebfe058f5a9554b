"""A node's key and certificate, from the cluster's own authority.

An *enrolled* machine is given them as `machine.pem`. A node that has the authority's key instead, as in
`cluster up`, issues and renews its own. Keys are P-256 and ciphers AES-GCM, the cheapest to run.
"""

import hashlib
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.paths import exists
from hypersum.periods import DAY_S
from hypersum.protocol.config import ClusterConfig, save_secret
from hypersum.protocol.tls_names import CONTROL_NAME, key_host, plain_host
from hypersum.store import durable

if TYPE_CHECKING:
    from hypersum.protocol.tls_issue import Authority

MACHINE_FILE = "machine.pem"
ENROLLED_LIFETIME_S = 3650 * DAY_S  # Nothing could renew it unattended, and a stolen key is revoked.
LIFETIME_S = 90 * DAY_S
RENEW_AFTER_S = 30 * DAY_S
CIPHERS = "ECDHE+AESGCM"  # For TLS 1.2, the newest that etcd 3.4 speaks.


class Label(Struct, frozen=True):
    """Heads a node's PEM file, after a checksum, so that a start needn't parse the certificate."""

    host: str
    authority: str  # A digest of its certificate.
    issued_s: float
    expires_s: float
    also_named: tuple[str, ...]
    is_control: bool
    etcd: tuple[bytes, ...] = ()  # For a control machine: its PEM file for etcd, and that one's authority.


class Identity:
    """A node's certificate, and the contexts that present it. They are renewed in place."""

    def __init__(
        self,
        config: ClusterConfig,
        config_dir: Path,
        data_dir: Path,
        host: str,
        also_named: Sequence[str] = (),
    ) -> None:
        self.host, self._also_named = plain_host(host), tuple(map(plain_host, also_named))
        self.ca_path = config_dir / config.ca_certificate
        self.path = data_dir / "node.pem"  # The key and the certificate, which change in one rename.
        self.enrolled_s = 0  # When `cluster enroll` issued it, if that did.
        self._needs_control = self.host in control_hosts(config)
        self.etcd_path, self.etcd_ca_path = data_dir / "for-etcd.pem", data_dir / "for-etcd-ca.pem"
        self.etcd_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._ca_key_path = config_dir / config.ca_key
        try:
            self.ca_pem = self.ca_path.read_bytes()
            self.peer_context = ssl.create_default_context(cafile=self.ca_path)
        except OSError as error:
            raise HypersumError(f"{self.ca_path}: can't read the cluster's certificate: {error}") from error
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.server_context.num_tickets = 0  # No client of ours resumes a session.
        # A round opens up to a hundred connections. Where the system prefers P-384, each costs 5x as much.
        self.peer_context.set_ecdh_curve("prime256v1")
        self.etcd_context.set_ecdh_curve("prime256v1")
        for context in (self.server_context, self.peer_context):
            context.minimum_version = ssl.TLSVersion.TLSv1_2
            context.set_ciphers(CIPHERS)
        durable.start_in(data_dir)
        if exists(config_dir / MACHINE_FILE) or not exists(self._ca_key_path):
            self._take_enrolled(config_dir / MACHINE_FILE)
            return
        try:
            self._load()
        except (OSError, ValueError, msgspec.DecodeError):  # Absent or damaged.
            self._issue(key_pem=None)
        self.renew_if_due()

    def _take_enrolled(self, path: Path) -> None:
        self.path, self_issued = path, self.path
        options = "".join(f" --also-named {name}" for name in self._also_named)
        remedy = f"run `hypersum cluster enroll {self.host}{options} --dir SITE`, and copy its file here"
        try:
            label = self._load()
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise HypersumError(
                f"{path}: {getattr(error, 'strerror', None) or 'is damaged'}: {remedy}"
            ) from None
        for is_wrong, fault in (
            (label.authority != checksum(self.ca_pem), f"isn't from the authority in {self.ca_path.name}"),
            (label.host != self.host, f"is for {label.host}"),
            (
                self._needs_control and not label.is_control,
                "is a worker's, and this is now a control machine",
            ),
            (not set(self._also_named) <= set(label.also_named), "lacks a name"),
            (label.expires_s < time.time(), "has expired, unless this machine's clock is wrong"),
        ):
            if is_wrong:
                raise HypersumError(f"{path}: {fault}: {remedy}")
        if exists(self._ca_key_path):
            raise HypersumError(
                f"{self._ca_key_path}: a machine with its own key must not keep it: remove it"
            )
        self_issued.unlink(missing_ok=True)
        self.enrolled_s = int(label.issued_s)
        self.server_context.load_verify_locations(self.ca_path)
        self.server_context.verify_mode = ssl.CERT_OPTIONAL  # Taps and analysts have tokens instead.

    @property
    def expires_s(self) -> float:
        """When the certificate or its authority expires, in seconds since the epoch."""
        return self._label.expires_s

    @property
    def is_control(self) -> bool:
        return self._label.is_control

    def renew_if_due(self) -> bool:
        """Return whether it renewed. New connections get the new certificate, and open ones go on."""
        label = self._label
        # A clock that was far ahead has left a certificate that isn't valid yet.
        fresh = -DAY_S < time.time() - label.issued_s < RENEW_AFTER_S
        if self.enrolled_s or (
            fresh and replace(label, expires_s=0, etcd=()) == self._wanted(label.issued_s)
        ):
            return False
        # The key stays, since OpenSSL and etcd each load it and the certificate in two steps.
        self._issue(key_pem=self.pem)
        return True

    def _wanted(self, issued_s: float) -> Label:
        return Label(self.host, checksum(self.ca_pem), issued_s, 0, self._also_named, self._needs_control)

    def _load(self) -> Label:
        self.pem = self.path.read_bytes()
        first, _, rest = self.pem.partition(b"\n")
        if first != checksum(rest).encode():
            raise ValueError(f"{self.path} is damaged")
        self._label = msgspec.json.decode(rest.partition(b"\n")[0], type=Label)
        for context in (self.server_context, self.peer_context):
            context.load_cert_chain(self.path)
        if self._label.etcd:
            for path, data in zip((self.etcd_path, self.etcd_ca_path), self._label.etcd, strict=True):
                if not exists(path) or path.read_bytes() != data:  # A full disk mustn't stop a restart.
                    save_secret(path, data)
            self.etcd_context.load_cert_chain(self.etcd_path)
            self.etcd_context.load_verify_locations(self.etcd_ca_path)
        return self._label

    def _issue(self, key_pem: bytes | None) -> None:
        authority = read_authority(self.ca_pem, self._ca_key_path)
        save_secret(self.path, issue(authority, self._wanted(time.time()), LIFETIME_S, key_pem))
        self._load()


def control_hosts(config: ClusterConfig) -> set[str]:
    return {key_host(control.address) for control in config.etcd_members}


def read_authority(ca_pem: bytes, key_path: Path) -> "Authority":
    from hypersum.protocol.tls_issue import Authority

    try:
        return Authority.parse(ca_pem, key_path.read_bytes())
    except (OSError, ValueError) as error:
        raise HypersumError(f"{key_path}: can't issue a certificate: {error}") from error


def issue(authority: "Authority", label: Label, lifetime_s: float, key_pem: bytes | None = None) -> bytes:
    """Return the contents of a node's PEM file. The label's expiry is filled in."""
    sign = {"now_s": label.issued_s, "lifetime_s": lifetime_s}
    pem = authority.issue(
        label.host, key_pem, [*label.also_named, *[CONTROL_NAME] * label.is_control], **sign
    )
    if label.is_control:
        for_etcd = authority.for_etcd()
        label = replace(label, etcd=(for_etcd.issue(label.host, pem, (), **sign), for_etcd.to_pem()[0]))
    label = replace(label, expires_s=min(label.issued_s + lifetime_s, authority.expires_s))
    rest = msgspec.json.encode(label) + b"\n" + pem
    return checksum(rest).encode() + b"\n" + rest


def checksum(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
