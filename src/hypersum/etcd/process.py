"""Running the etcd program: its flags, and a process that can't outlive its node."""

import asyncio
import contextlib
import fcntl
import ipaddress
import logging
import os
import re
import shutil
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import IO

from hypersum.errors import HypersumError
from hypersum.protocol.config import ClusterConfig, Control, host_of
from hypersum.protocol.tls import Identity
from hypersum.store.catalog import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS

log = logging.getLogger(__name__)

HEARTBEAT_MS = 100
# A follower stands after one to two of these, which is within a standby coordinator's own wait.
# An election needs two syncs in a row, so a shorter one fails on slow disks.
ELECTION_MS = 1000
STOP_S = 1.0  # Time for a leader to hand over and close its files. After that it only waits for its peers.
POLL_S = 0.02
# With an older or an unsound one, a crash can lose a write, or leave members with different data.
OLDEST_VERSION = (3, 4, 21)
UNSOUND_VERSIONS = [(3, 5, patch) for patch in range(6)]
# Each series that a node starts on, and the oldest release of the series before whose folder it can take.
# Before 3.5.26, changes of members are kept where 3.6 doesn't read them.
STEPS_FROM: dict[tuple[int, ...], tuple[int, ...]] = {
    (3, 4): (3, 3, 0),
    (3, 5): (3, 4, 0),
    (3, 6): (3, 5, 26),
}
VERSION_S = 60.0

# Asks the kernel for SIGKILL when the parent dies, checks that it hasn't already, and becomes etcd.
# A `preexec_fn` could do it, but isn't safe in a process with threads.
TETHER = """
import ctypes, os, signal, sys
PR_SET_PDEATHSIG = 1
if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL) == 0 and os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


def find_program(config: ClusterConfig, config_dir: Path) -> str:
    """A bare name is looked for on PATH, and then beside Python."""
    name = config.etcd_program
    path = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    if found := shutil.which(config_dir / name if "/" in name else name, path=path):
        return str(found)
    raise HypersumError(f"{name}: no such program; install etcd, or set etcd_program")


def read_version(program: str) -> tuple[int, ...]:
    """Return the version of an etcd that is new enough."""
    said = _ask_version(program, [])
    if not (found := re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", said)):
        raise HypersumError(f"{program}: isn't etcd, since --version says {said[:100]!r}; set etcd_program")
    if (version := tuple(map(int, found.groups()))) < OLDEST_VERSION:
        raise HypersumError(
            f"{program}: is etcd {_dotted(version)}; install {_dotted(OLDEST_VERSION)} or newer"
        )
    if version in UNSOUND_VERSIONS:
        raise HypersumError(f"{program}: is etcd {_dotted(version)}, which can lose writes; upgrade it")
    return version


def require_step(program: str, last: tuple[int, ...]) -> tuple[int, ...]:
    """Return the program's version, if it can take over a folder from the `last`, which may be unknown."""
    series = (version := read_version(program))[:2]
    if series == last[:2]:  # Even one that is not listed, since a folder can't go back.
        return version
    if series < last[:2]:
        fault = f"and this node last ran on {_dotted(last)}: etcd can't step down, so put that series back"
    elif series not in STEPS_FROM:
        fault = f"which is newer than this hypersum knows: install {_dotted(max(STEPS_FROM))} or older"
    elif last and last < STEPS_FROM[series]:
        fault = (
            f"and this node last ran on {_dotted(last)}: first run every control node on "
            f"{_dotted(STEPS_FROM[series])} or a later release of that series"
        )
    else:
        return version
    raise HypersumError(f"{program}: is etcd {_dotted(version)}, {fault}")


def _dotted(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))


def command(program: str, flags: Mapping[str, object]) -> list[str]:
    """Return the command line, once this etcd has shown that it takes every flag."""
    # A machine with several addresses may dial from one that its certificate doesn't name.
    prefix = "" if read_version(program) >= (3, 6) else "experimental-"
    words = [f"--{name}={value}" for name, value in flags.items()]
    words.append(f"--{prefix}peer-skip-client-san-verification=true")
    _ask_version(program, words)  # etcd parses its flags before it acts on --version.
    return [program, *words]


def _ask_version(program: str, words: list[str]) -> str:
    try:
        done = subprocess.run(
            [program, *words, "--version"],
            env=_environment(),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            timeout=VERSION_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise HypersumError(f"{program}: can't be run: {error}") from error
    if done.returncode:
        cause = done.stderr.strip().partition("\n")[0] or f"status {done.returncode}"
        raise HypersumError(f"{program}: doesn't start ({cause}); install etcd 3.5")
    return done.stdout


def _environment() -> dict[str, str]:
    # etcd would take settings from other ETCD variables. 3.4 won't start on Arm without this one.
    environment = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if os.uname().machine == "aarch64" else {}
    # It would also send its members' traffic to a proxy.
    kept = (name for name in os.environ if not (name.startswith("ETCD") or name.lower().endswith("_proxy")))
    return environment | {name: os.environ[name] for name in kept}


def member_name(index: int) -> str:
    return f"m{index}"


def client_address(member: Control) -> str:
    return f"{host_of(member.address)}:{member.etcd_client_port}"


def peer_url(member: Control) -> str:
    return f"https://{host_of(member.address)}:{member.etcd_peer_port}"


def flags(
    config: ClusterConfig,
    me: int,
    folder: Path,
    identity: Identity,
    *,
    founding: str = "",
    peer_urls: Mapping[str, str] | None = None,
) -> dict[str, object]:
    """`peer_urls` has the running cluster's members by name, which an empty folder must be told exactly."""
    members = config.etcd_members
    peer_urls = peer_urls or {member_name(i): peer_url(member) for i, member in enumerate(members)}
    # etcd binds only to addresses, and a machine's own name often resolves to loopback.
    listen = host_of(members[me].address)
    try:
        ipaddress.ip_address(identity.host)
    except ValueError:
        listen = listen if listen == "localhost" else "0.0.0.0"
    values: dict[str, object] = {
        "name": member_name(me),
        "data-dir": folder,
        "listen-client-urls": f"https://{listen}:{members[me].etcd_client_port}",
        "listen-peer-urls": f"https://{listen}:{members[me].etcd_peer_port}",
        "advertise-client-urls": f"https://{client_address(members[me])}",
        "initial-advertise-peer-urls": peer_url(members[me]),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-token": founding or config.name,  # Only a founding reads it.
        "initial-cluster-state": "new" if founding else "existing",
        "heartbeat-interval": HEARTBEAT_MS,
        "election-timeout": ELECTION_MS,
        "pre-vote": "true",
        # Or no member is added while one is away. Only learners are added, and only silent members removed.
        "strict-reconfig-check": "false",
        "max-txn-ops": MAX_COMMIT_KEYS + 1,  # And the head.
        "max-request-bytes": MAX_COMMIT_BYTES + 2**19,  # And checksums and framing.
        "quota-backend-bytes": config.etcd_quota_bytes,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "2m",  # A read's pages share one revision, and take seconds.
        "snapshot-count": 5000,  # Entries stay in memory until the next snapshot.
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
    }
    for side in ("", "peer-"):
        values[side + "cert-file"] = values[side + "key-file"] = identity.etcd_path
        values[side + "trusted-ca-file"] = identity.etcd_ca_path
        values[side + "client-cert-auth"] = "true"
    return values


@contextlib.asynccontextmanager
async def locked(path: Path) -> AsyncIterator[int]:
    """Wait until no earlier etcd of this node is left. Each inherits the lock's descriptor."""
    with path.open("a") as file:
        while True:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                await asyncio.sleep(POLL_S)
        yield file.fileno()


@contextlib.asynccontextmanager
async def running(command: list[str], lock: int) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run etcd in this process group. The signal at death follows the calling thread: use the main one."""
    process = subprocess.Popen(
        [sys.executable, "-I", "-S", "-c", TETHER, str(os.getpid()), *command],
        env=_environment(),
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        pass_fds=[lock],
    )
    threading.Thread(target=_relay_log, args=[process.stderr], daemon=True).start()
    try:
        yield process
    finally:
        process.terminate()
        try:
            await asyncio.wait_for(_exited(process), STOP_S)
        except TimeoutError:
            pass
        finally:
            process.kill()
        await _exited(process)


def _relay_log(pipe: IO[bytes]) -> None:
    with pipe:
        for line in pipe:
            # etcd 3.4 lets gRPC warn of every request that is given up, as hedged ones are.
            if not line.startswith(b"WARNING: "):
                log.warning("etcd: %s", line.decode(errors="replace").rstrip())


async def _exited(process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        await asyncio.sleep(POLL_S)
