"""Whose key a certificate is, and signatures by which a node's word survives a worker's relaying.

Only enrolled sites import this. journal/machine-keys.md has the design.
"""

import hmac
from functools import lru_cache
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import DecodeError, msgpack

from hypersum.protocol.tls import ENROLLED_LIFETIME_S
from hypersum.protocol.tls_issue import parse_key
from hypersum.protocol.tls_names import BACKDATE_S, CONTROL_NAME, plain_host

_ECDSA = ec.ECDSA(hashes.SHA256())


class KeyHolder(NamedTuple):
    host: str
    is_control: bool
    issued_s: int
    enrolled_s: int  # The same, or 0 for the short-lived certificate that a node with `ca.key` gives itself.


@lru_cache(4096)
def holder_of(der: bytes) -> KeyHolder:
    """The certificate must already be known to come from the cluster's authority."""
    certificate = x509.load_der_x509_certificate(der)
    extension = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
    issued_s = int(certificate.not_valid_before_utc.timestamp()) + BACKDATE_S
    names = [str(name.value) for name in extension.value]
    is_enrolled = certificate.not_valid_after_utc.timestamp() >= issued_s + ENROLLED_LIFETIME_S
    return KeyHolder(plain_host(names[0]), CONTROL_NAME in names, issued_s, issued_s if is_enrolled else 0)


class Signatures:
    def __init__(self, own_pem: bytes, authority_pem: bytes) -> None:
        self._key, self._authority = parse_key(own_pem), x509.load_pem_x509_certificate(authority_pem)
        self._certificate = x509.load_pem_x509_certificate(own_pem).public_bytes(serialization.Encoding.DER)
        self._key_in = lru_cache(4096)(self._check_certificate)
        self._secret_with = lru_cache(4096)(self._agree)

    def sign(self, data: bytes) -> bytes:
        """Return a signature, together with the certificates that it is checked by."""
        return msgpack.encode((self._certificate, self._key.sign(data, _ECDSA)))

    def is_by_control(self, data: bytes, signed: bytes) -> bool:
        return bool((signer := self.signer(data, signed)) and signer.is_control)

    def signer(self, data: bytes, signed: bytes) -> KeyHolder | None:
        """Return which of the cluster's machines has signed this, if any has."""
        try:
            der, signature = msgpack.decode(signed, type=tuple[bytes, bytes])
            self._key_in(der).verify(signature, data, _ECDSA)
        except (DecodeError, InvalidSignature, TypeError, ValueError):
            return None
        return holder_of(der)

    def seal(self, data: bytes, reader: bytes) -> bytes:
        """Sign only for the maker of the signature `reader`, who can check thousands of these a second."""
        der, _ = msgpack.decode(reader, type=tuple[bytes, bytes])
        return msgpack.encode((self._certificate, hmac.digest(self._secret_with(der), data, "sha256")))

    def sealer(self, data: bytes, sealed: bytes) -> KeyHolder | None:
        """Return which of the cluster's machines has sealed this for this one, if any has."""
        try:
            der, code = msgpack.decode(sealed, type=tuple[bytes, bytes])
            secret = self._secret_with(der)
        except (DecodeError, InvalidSignature, TypeError, ValueError):
            return None
        return holder_of(der) if hmac.compare_digest(code, hmac.digest(secret, data, "sha256")) else None

    def _agree(self, der: bytes) -> bytes:
        shared = self._key.exchange(ec.ECDH(), self._key_in(der))
        return HKDF(hashes.SHA256(), 32, salt=None, info=b"hypersum seal").derive(shared)

    def _check_certificate(self, der: bytes) -> ec.EllipticCurvePublicKey:
        (certificate := x509.load_der_x509_certificate(der)).verify_directly_issued_by(self._authority)
        key = certificate.public_key()
        if not isinstance(key, ec.EllipticCurvePublicKey):
            raise ValueError("not a machine's certificate")
        return key
