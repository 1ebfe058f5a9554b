"""Making certificates. They carry every extension that OpenSSL's strict checks ask for."""

import hashlib
import ipaddress
import time
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hypersum.protocol.tls_names import BACKDATE_S

AUTHORITY_LIFETIME_S = 30 * 365 * 86400

Key = ec.EllipticCurvePrivateKey


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: Key

    @classmethod
    def create(cls, name: str, key: Key | None = None) -> Self:
        key = key or ec.generate_private_key(ec.SECP256R1())
        draft = _draft(name, key, is_authority=True, now_s=time.time(), lifetime_s=AUTHORITY_LIFETIME_S)
        return cls(draft.issuer_name(_name(name)).sign(key, hashes.SHA256()), key)

    @classmethod
    def parse(cls, certificate_pem: bytes, key_pem: bytes) -> Self:
        certificate, key = x509.load_pem_x509_certificate(certificate_pem), parse_key(key_pem)
        if certificate.public_key() != key.public_key():
            raise ValueError("the key doesn't belong to the cluster's certificate")
        return cls(certificate, key)

    @property
    def expires_s(self) -> float:
        return self.certificate.not_valid_after_utc.timestamp()

    def for_etcd(self) -> Self:
        """Return the authority that etcd trusts, which signs only for control machines.

        Its key follows from this one's, so a site has no second key to keep.
        """
        seed = hashlib.sha256(b"etcd" + self.key.private_numbers().private_value.to_bytes(32)).digest()
        return self.create("hypersum etcd", ec.derive_private_key(int.from_bytes(seed[:31]), ec.SECP256R1()))

    def to_pem(self) -> tuple[bytes, bytes]:
        """Return the certificate and the key."""
        return self.certificate.public_bytes(serialization.Encoding.PEM), _key_pem(self.key)

    def issue(
        self,
        host: str,
        key_pem: bytes | None,
        further: Sequence[str] = (),
        *,
        now_s: float,
        lifetime_s: float,
    ) -> bytes:
        """Return a key, new unless one is given, and its certificate as both server and client."""
        key = parse_key(key_pem) if key_pem else ec.generate_private_key(ec.SECP256R1())
        names = list(map(_general_name, (host, *further)))
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _draft("hypersum node", key, is_authority=False, now_s=now_s, lifetime_s=lifetime_s)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False
            )
            .sign(self.key, hashes.SHA256())
        )
        return _key_pem(key) + certificate.public_bytes(serialization.Encoding.PEM)


def _draft(
    name: str, key: Key, *, is_authority: bool, now_s: float, lifetime_s: float
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_name(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime.fromtimestamp(now_s - BACKDATE_S, UTC))
        .not_valid_after(datetime.fromtimestamp(now_s + lifetime_s, UTC))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _key_pem(key: Key) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def parse_key(pem: bytes) -> Key:
    key = serialization.load_pem_private_key(pem, password=None)
    if not isinstance(key, Key):
        raise ValueError("the key isn't an elliptic-curve key")
    return key
