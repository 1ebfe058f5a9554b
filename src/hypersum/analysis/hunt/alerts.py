"""The channels through which a follower tells of its findings: a plain webhook, and Apprise's services.

Their URLs and headers often hold secrets, so no message quotes those.
"""

import re
import urllib.request
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from http.client import HTTPException
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import unquote, urlsplit

import msgspec

from hypersum.errors import HypersumError

WEBHOOK = "webhook"
WEBHOOK_TIMEOUT_S = 10.0
_HEADER = re.compile(r"([!#$%&'*+.^_`|~0-9A-Za-z-]+):[ \t]*([ -~]*)")
_URL_WORD = re.compile(r"[^/:@?&=,#]+")
_LEAST_SECRET = 4  # Characters.


class Undelivered(HypersumError):
    pass


class Disliked(Undelivered):
    """The channel works, but won't take this finding, which must not hold up the others."""


class Channel(Protocol):
    key: str  # It names the channel's waiting findings, also after its URL has been corrected.
    retry_s: float

    def send(self, finding: bytes) -> None:
        """Deliver a finding's JSON, or raise `Undelivered`."""


class Webhook:
    key, retry_s = WEBHOOK, 0.0

    def __init__(self, url: str, headers: Iterable[str] = ()) -> None:
        try:
            parts = urlsplit(url)
            usable = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        except ValueError:
            usable = False
        if not usable or parts.username or not re.fullmatch("[!-~]+", url):
            raise HypersumError(
                "--webhook: give an http:// or https:// URL, with no user name or space in it. "
                "A password goes in --webhook-header, and chat or mail in --notify"
            )
        self._url, self._name = url, f"the webhook at {parts.hostname}"
        self._headers = {"Content-Type": "application/json"}
        for number, line in enumerate(_items(headers), 1):
            if not (header := _HEADER.fullmatch(line)):
                raise HypersumError(f"--webhook-header: write header {number} as 'Name: value', in ASCII")
            self._headers[header[1].title()] = header[2]
        # No handler for redirects: one would turn the POST into a GET, which then seems to succeed.
        self._opener = urllib.request.OpenerDirector()
        for name in "Proxy", "HTTP", "HTTPS":
            self._opener.add_handler(getattr(urllib.request, f"{name}Handler")())

    def send(self, finding: bytes) -> None:
        request = urllib.request.Request(self._url, finding, self._headers)
        try:
            with self._opener.open(request, timeout=WEBHOOK_TIMEOUT_S) as reply:
                status = reply.status
        except (OSError, HTTPException) as error:
            # The server's own words might repeat the request.
            cause = type(error).__name__ if isinstance(error, HTTPException) else error
            raise Undelivered(f"{self._name} failed: {cause}") from None
        if status // 100 != 2:
            raise (Disliked if status in (400, 413, 422) else Undelivered)(
                f"{self._name} failed: HTTP status {status}"
            )


class Service:
    """One URL of Apprise, such as a chat room's, a mailbox's or a syslog server's."""

    retry_s = 10.0  # Mail and chat servers shut out a client that keeps failing to log in.

    def __init__(self, url: str, number: int, taken: Counter[str]) -> None:
        import apprise  # It takes half a second.

        asset = apprise.AppriseAsset(app_id="hypersum", async_mode=False, http_redirects=False)
        self._apprise = apprise.Apprise(asset=asset)
        if not (service := self._apprise.instantiate(url, asset)) or not self._apprise.add(service):
            raise HypersumError(
                f"--notify: Apprise can't use URL {number}: write it as in docs/hunting.md. "
                "A plain http:// or https:// URL goes in --webhook"
            )
        taken[kind := str(service.service_name)] += 1
        self.key, self._name = f"{kind} {taken[kind]}", f"--notify URL {number} ({kind})"
        words = _URL_WORD.findall(rest := url.partition("://")[2]) + _URL_WORD.findall(unquote(rest))
        secrets = {*words, *map(unquote, words), str(service.password or "")}
        self._secrets = sorted((one for one in secrets if len(one) >= _LEAST_SECRET), key=len, reverse=True)

    def send(self, finding: bytes) -> None:
        title, text = in_words(msgspec.json.decode(finding))
        if not (result := self._apprise.notify(text, title, notify_type="warning", body_format="text")):
            cause = next((entry.message for entry in result.logs()), "it gave no reason")
            for secret in self._secrets:
                cause = cause.replace(secret, "...")
            raise Undelivered(f"{self._name} failed: {cause.rstrip('.')}")


def services(urls: Iterable[str]) -> list[Channel]:
    taken = Counter[str]()
    return [Service(url, number, taken) for number, url in enumerate(_items(urls), 1)]


def in_words(finding: dict[str, Any]) -> Sequence[str]:
    """Return a title and a text. Each is one line, whatever a tap's name or a label holds."""
    label = f" ({finding['label']})" if finding.get("label") else ""
    way = f", {finding['direction']}" if finding.get("direction") else ""
    title = f"{finding['kind']} {finding['address']}{label}{way}, {finding['day']}"
    text = f"{finding['why']}. Finding {finding['id']}. To see it: {finding['command']}"
    text = "".join(f"{caveat['text']}. " for caveat in finding.get("caveats", ())) + text
    return ["".join(c if c.isprintable() else " " for c in line) for line in (title, text)]


def _items(given: Iterable[str]) -> Iterator[str]:
    """`@FILE` stands for that file's lines, which keeps secrets out of the list of processes."""
    for item in given:
        if not item.startswith("@"):
            yield item.strip()
            continue
        try:
            lines = Path(item[1:]).expanduser().read_text("utf-8-sig").splitlines()
        except (OSError, UnicodeError) as error:
            raise HypersumError(f"{item[1:]}: {getattr(error, 'strerror', 'it is not UTF-8')}") from None
        if not (kept := [line for line in map(str.strip, lines) if line and not line.startswith("#")]):
            raise HypersumError(f"{item[1:]} is empty")
        yield from kept
