"""A node as a systemd service: `systemctl start` returns once it listens, and fails if it can't."""

import os
import re
import socket
from collections.abc import Sequence

from hypersum.errors import HypersumError

UNIT = """\
[Unit]
Description=hypersum node
Wants=network-online.target
After=network-online.target
# A node must not start on the empty folder under its disk.
RequiresMountsFor=/var/lib/hypersum
StartLimitIntervalSec=0

[Service]
Type=notify
# A node lists its whole disk before it listens.
TimeoutStartSec=infinity
User=hypersum
StateDirectory=hypersum
StateDirectoryMode=0700
# /etc/hypersum/node.env may set ADDRESS=HOST:PORT, and OPTIONS such as "--zone a --cores 4".
# On a machine with several disks it sets DISKS too: see docs/operations.md.
Environment=ADDRESS=%H:{port} "DISKS=--dir /var/lib/hypersum"
EnvironmentFile=-/etc/hypersum/node.env
ExecStart={program} node --config /etc/hypersum/cluster.toml $DISKS \\
    --address ${{ADDRESS}} --listen {listen} $OPTIONS
Restart=always
RestartSec=1
# The node stops its own etcd member.
KillMode=mixed
LimitNOFILE=65536
# Each core has a process and its threads.
TasksMax=infinity
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=read-only
PrivateTmp=yes

[Install]
WantedBy=multi-user.target
"""


def unit(program: str, port: int, *, ipv6: bool) -> str:
    """Return the text of a node's unit."""
    listen = "::" if ipv6 else "0.0.0.0"
    return UNIT.format(program=command_line([program]), port=port, listen=listen)


def command_line(words: Sequence[str]) -> str:
    """Write a program and its arguments so that systemd passes each on as it is."""
    program, *arguments = words
    if re.search(r"""["'\\]""", program):
        raise HypersumError(
            f"{program}: systemd runs no program with a quote or a backslash in its path: move it"
        )
    # Only in arguments does $ begin a variable.
    return " ".join([quoted(program), *(quoted(word.replace("$", "$$")) for word in arguments)])


def quoted(word: str) -> str:
    """Write one word of a unit's setting, where % would begin a specifier."""
    if not word.isprintable():
        raise HypersumError(f"{word!r} has a character that a systemd unit can't hold: choose another name")
    if re.fullmatch(r"[\w/.=-]+", word):
        return word
    return '"' + re.sub(r'["\\]', r"\\\g<0>", word).replace("%", "%%") + '"'


def notify_ready() -> None:
    # The variable is removed, or etcd would use it too.
    if address := os.environ.pop("NOTIFY_SOCKET", ""):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.sendto(b"READY=1", "\0" + address[1:] if address[0] == "@" else address)
