"""How many cores this process can keep busy, in a container or under systemd's `CPUQuota` too."""

import os
from contextlib import suppress
from pathlib import Path

from hypersum.paths import exists

_LIMIT_FILES = ("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us")  # In cgroups v2 and v1.


def usable_cores(groups: Path = Path("/proc/self/cgroup"), root: Path = Path("/sys/fs/cgroup")) -> int:
    """Return its cores, or the least quota of its cgroup and those above it, rounded up."""
    cores = len(os.sched_getaffinity(0))
    for line in groups.read_text().splitlines() if exists(groups) else ():
        _, controllers, own = line.split(":", 2)
        for group in Path(own), *Path(own).parents:
            for names in _LIMIT_FILES:
                with suppress(OSError, ValueError):  # It has no such file, or no limit.
                    files = (root / controllers / group.relative_to("/") / name for name in names)
                    quota, period = map(int, " ".join(file.read_text() for file in files).split())
                    cores = min(cores, -(-quota // period)) if quota > 0 else cores
    return cores
