"""A client of the HTTP API and of the command, which makes one attempt and hides nothing."""

import http.client
import json
import random
import ssl
import subprocess
import sys
import time
import tomllib
import traceback
from contextlib import contextmanager
from urllib.parse import quote

from hypersum import HypersumError
from hypersum.protocol.api import ADMIN_ROUTES
from tests.faults.history import Failed

HYPERSUM = (sys.executable, "-m", "hypersum")
# Twice the 5 s within which the API promises to answer or fail.
ANSWER_S = 10
COMMAND_S = 180
# These end with status 3 if they find nothing in a time that has gaps.
MAY_BE_EMPTY = "query", "top", "stats", "diff", "drill", "seen", "hunt", "export", "packets"


@contextmanager
def as_failure():
    """Turn what the Python client raises into a recorded failure."""
    try:
        yield
    except HypersumError as error:
        raise Failed(str(error), error.status) from error
    except Exception as error:
        raise Failed(traceback.format_exc()) from error


class Wire:
    def __init__(self, client_file, seed=0):
        self.client_file, self._rng = client_file, random.Random(f"{seed} addresses")
        config = tomllib.loads(client_file.read_text())
        self.addresses = list(config["addresses"])
        self.token = config["token"]
        # Enrolled workers take no admin calls. The client file lists the control nodes.
        self._admins = config["addresses"] if client_file.with_name("machines").exists() else None
        self._tls = ssl.create_default_context(cadata=config["ca_certificate"])
        self._silent = {}  # When each address last failed to answer.

    def pick(self, among=None):
        """Any node takes any call. Like a user, avoid for a while one that didn't answer."""
        recent = time.monotonic() - 5
        addresses = [a for a in self.addresses if among is None or a in among]
        return self._rng.choice([a for a in addresses if self._silent.get(a, 0) < recent] or addresses)

    def request(self, method, path, body, *, address=None, size=None, token=None, timeout_s=ANSWER_S):
        address = address or self.pick(self._admins if path in ADMIN_ROUTES else None)
        host, port = address.rsplit(":", 1)
        connection = http.client.HTTPSConnection(host, int(port), timeout=2, context=self._tls)
        headers = {"Authorization": f"Bearer {token or self.token}"}
        if size is not None:
            headers["Content-Length"] = str(size)
        try:
            connection.connect()
            connection.sock.settimeout(timeout_s)
            connection.request(method, quote(path, safe="/?=&"), body, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            self._silent[address] = time.monotonic()
            raise Failed(f"{address}: {error!r}") from error
        finally:
            connection.close()
        if response.status >= 300:
            raise Failed(f"{address}: {data.decode(errors='replace')[:2000]}", response.status)
        return data

    def call(self, route, /, address=None, token=None, **fields):
        body = json.dumps(fields).encode()
        try:
            return json.loads(self.request("POST", f"/v1/{route}", body, address=address, token=token))
        except Failed as error:
            if "give the call a stamp" not in str(error):
                raise
        return self.call(route, address, token, **fields, stamp=self.call("get-stamp", address, token))

    def command(self, *arguments, store=None):
        line = [*HYPERSUM, *map(str, arguments), "--store", str(store or self.client_file)]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_S)
        except subprocess.TimeoutExpired as error:
            raise Failed(f"no answer in {COMMAND_S} s") from error
        if done.returncode == 3 and arguments[0] in MAY_BE_EMPTY:  # It is judged like any other answer.
            if "--json" not in line:
                return done.stdout
            printed = json.loads(done.stdout)
            assert list(printed) == ["caveats"], done.stdout
            assert printed["caveats"]
            return "[]"
        # `send` turns a copy away with status 0 and no acknowledgement. It is recorded as a refusal.
        is_copy = (
            arguments[0] == "send" and "--json" in line and not done.stdout and "is a copy" in done.stderr
        )
        if done.returncode or is_copy:
            raise Failed(done.stderr[-3000:] or f"exit status {done.returncode}")
        return done.stdout
