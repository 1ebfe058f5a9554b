"""The calls that grant and end access: tokens, and machines' keys."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from hypersum.protocol.api.calls import (
    Call,
    Change,
    Name,
    R,
    Role,
)


class _NamedToken(Change[R], frozen=True):
    name: Name

    @property
    def subject(self) -> tuple[str, ...]:
        return "token", self.name


class Token(Struct, frozen=True):
    name: str
    role: Role
    tap: str | None  # A tap token may be bound to one tap.
    created_s: float
    expires_s: float | None = None

    @classmethod
    def revoking(cls, host: str, issued_s: int) -> "Token":
        """Return the record that ends a machine's keys. It is kept and spread as a token that nobody has."""
        return cls(f"machine/{host}/{issued_s}", "node", host, float(issued_s))

    def has_expired(self, now_s: float) -> bool:
        return self.expires_s is not None and now_s >= self.expires_s


class CreateToken(_NamedToken[None], frozen=True):
    """The caller draws the secret, so that a repeated call is harmless."""

    secret: Annotated[str, Meta(min_length=32, max_length=256)]
    grants: Literal["tap", "ask", "read", "admin"]
    tap: Name | None = None
    lifetime_s: Annotated[int, Meta(ge=1, le=2**32)] | None = None


class ListTokens(Call[list[Token]], frozen=True):
    pass


class RevokeToken(_NamedToken[None], frozen=True):
    pass


class RevokeMachine(Change[list[str]], frozen=True):
    """Refuse every key that a worker's machine has been given so far. Returns the ids of its nodes."""

    in_halt = "any"  # A stolen worker may be what halts the cluster, again after each restore.
    host: Name
    now_s: Annotated[int, Meta(ge=0, le=2**40)] = 0  # By the clock that issues keys, which may be ahead.

    @property
    def subject(self) -> tuple[str, ...]:
        return "machine", self.host
