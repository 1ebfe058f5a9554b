"""A tap as two systemd services: the recorder, which writes captures, and the watcher, which sends them."""

import pwd
import re
from pathlib import Path

from hypersum.client.net.proxies import addresses_of
from hypersum.deploy.recorder import Recorder
from hypersum.deploy.service import command_line, quoted
from hypersum.errors import HypersumError
from hypersum.protocol.config import ClientConfig

MAX_UNIT_NAME = 255  # systemd's limit.

UNIT = """\
[Unit]
Description=hypersum {role} of the tap {tap} (written by hypersum tap units)
Wants=network-online.target
After=network-online.target
RequiresMountsFor={mounts}
StartLimitIntervalSec=0

[Service]
{service}Restart=always
RestartSec={restart_s}

[Install]
WantedBy=multi-user.target
"""
RECORDER = """\
# With offloading on, up to 45 TCP segments are recorded as one packet. A failure here stops nothing.
ExecStartPre=-{offloading}
# It runs tcpdump as the watcher's user. It refuses to be a second writer.
ExecStart={command}
"""
WATCHER = """\
User={user}
# Its notes are in that user's ~/.local/state/hypersum, which it shares with `send` by hand.
ExecStart={command}
NoNewPrivileges=yes
"""
OFFLOADS = "gro", "lro", "rx-gro-hw", "tso", "gso"


def upload_ports(client: ClientConfig) -> set[int]:
    """Return the ports that a client file sends to: its proxies', or else its nodes'."""
    proxies = addresses_of(client.proxy) if client.proxy else ()
    return {int(address.rpartition(":")[2]) for address in proxies or client.addresses}


def units(
    tap: str, recorder: Recorder, client_file: Path, program: str, *, until_archived: bool = False
) -> dict[str, str]:
    """Return the text of the two units, by their file names. All paths must be absolute."""
    folder, user = str(recorder.folder), recorder.user
    record = [program, "tap", "record", folder, f"--interface={recorder.interface}", f"--user={user}"]
    record += [f"--snap={recorder.snap_bytes}", f"--rotate={recorder.rotate_s}"]
    record += [f"--port={port}" for port in recorder.ports]
    send = [program, "send", "--watch", "--remove-sent", folder, f"--tap={tap}", f"--store={client_file}"]
    send += ["--until-archived"] * until_archived
    ethtool = ["ethtool", "-K", recorder.interface, *(word for name in OFFLOADS for word in (name, "off"))]

    def unit(role: str, service: str, mounts: list[str], restart_s: int) -> tuple[str, str]:
        paths, text = " ".join(map(quoted, mounts)), tap.replace("%", "%%")
        return _name(role, tap), UNIT.format(
            role=role, tap=text, mounts=paths, service=service, restart_s=restart_s
        )

    recording = RECORDER.format(offloading=command_line(ethtool), command=command_line(record))
    watching = WATCHER.format(user=user.replace("%", "%%"), command=command_line(send))
    home = pwd.getpwnam(user).pw_dir
    return dict([unit("recorder", recording, [folder], 1), unit("watcher", watching, [folder, home], 5)])


def _name(role: str, tap: str) -> str:
    """Spell a tap's name with the few characters that a unit's may have."""
    escaped = re.sub(rb"[^\w.-]", lambda byte: rb"\x%02x" % byte[0][0], tap.encode()).decode()
    if len(name := f"hypersum-{role}-{escaped}.service") > MAX_UNIT_NAME:
        raise HypersumError(f"{tap}: the name is too long for a systemd unit: choose a shorter one")
    return name
