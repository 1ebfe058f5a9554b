"""A node as a systemd service: `systemctl start` returns once it listens, and fails if it can't."""

import os
import shlex
import socket

UNIT = """\
[Unit]
Description=hypersum node
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
Type=notify
# A node lists its whole disk before it listens.
TimeoutStartSec=infinity
User=hypersum
StateDirectory=hypersum
StateDirectoryMode=0700
# /etc/hypersum/node.env may set ADDRESS=HOST:PORT, and OPTIONS such as "--zone a --cores 4".
Environment=ADDRESS=%H:{port}
EnvironmentFile=-/etc/hypersum/node.env
ExecStart={program} node --config /etc/hypersum/cluster.toml --dir /var/lib/hypersum \\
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
    listen = "::" if ipv6 else "0.0.0.0"
    return UNIT.format(program=shlex.quote(program).replace("%", "%%"), port=port, listen=listen)


def notify_ready() -> None:
    # The variable is removed, or etcd would use it too.
    if address := os.environ.pop("NOTIFY_SOCKET", ""):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.sendto(b"READY=1", "\0" + address[1:] if address[0] == "@" else address)
