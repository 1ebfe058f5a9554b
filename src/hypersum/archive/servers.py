"""Which S3 server the environment names. The answer is both given to the library and made part of a *place*.

The library reads every variable that begins with `AWS_`, so each that can lead to another bucket is settled
here. journal/archive-home.md lists them.
"""

import re
from collections.abc import Mapping
from typing import NamedTuple, Self

from hypersum.errors import HypersumError

_ENDPOINT = re.compile(r"https?://[\w.:\[\]-]+(/\S*)?")
_TRUE = ("1", "true", "on", "yes", "y")  # As the library reads a switch.
_PARTITIONS = ("us-gov-", "us-iso", "cn-", "eusc-")  # Each has bucket names of its own.


class Server(NamedTuple):
    """Where a bucket's requests go."""

    endpoint: str  # Empty for Amazon's.
    region: str
    is_virtual: bool  # The bucket is named by the host, and not by the path.

    @classmethod
    def of(cls, environment: Mapping[str, str]) -> Self:
        given = {name.upper(): value for name, value in sorted(environment.items(), reverse=True)}
        endpoint = ""
        for name in "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3":
            if (url := given.get(name)) is None:
                continue
            if not _ENDPOINT.fullmatch(url):  # It isn't repeated, since it may hold a password.
                raise HypersumError(f"{name} must be like https://HOST:PORT")
            if name == "AWS_ENDPOINT_URL" and endpoint not in ("", url.rstrip("/")):
                raise HypersumError("AWS_ENDPOINT and AWS_ENDPOINT_URL name two servers: unset one")
            endpoint = url.rstrip("/")
        region = given.get("AWS_REGION") or given.get("AWS_DEFAULT_REGION") or "us-east-1"
        if not (endpoint or re.fullmatch(r"[a-z0-9-]+", region)):  # It becomes part of a host's name.
            raise HypersumError(f"AWS_REGION is {region!r}, but must be like us-east-1")
        return cls(endpoint, region, given.get("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "").lower() in _TRUE)

    @property
    def settings(self) -> dict[str, str | bool]:
        """The library's, which go before anything that it finds in the environment."""
        endpoint = {"aws_endpoint_url_s3": self.endpoint} if self.endpoint else {}
        return {"region": self.region, "virtual_hosted_style_request": self.is_virtual, **endpoint}

    def place(self, address: str) -> str:
        """Return what tells a bucket from any other with that address."""
        if self.endpoint:
            return f"{address} at {self.endpoint}" + " (virtual-hosted)" * self.is_virtual
        return address + "".join(f" in {one}*" for one in _PARTITIONS if self.region.startswith(one))
