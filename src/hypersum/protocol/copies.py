"""What `get-status` says of the stored copies: their size, what is missing, and what is being done."""

from msgspec import Struct


class DayUsage(Struct, frozen=True):
    day: str
    capture_bytes: int  # With parity or copies, and leaves.
    matrix_bytes: int  # All copies of all kept snapshots.
    missing_copies: int  # As of the day's last audit.
    lost: tuple[str, ...]  # Captures and tiles with too few copies left to restore.
    audited: bool  # False while an audit is owed, after a node left, restarted or found damage.
    lost_count: int = 0  # `lost` names only the first 20.
    needs_archive: bool = False  # A part of its matrix is lost, and the captures that made it are gone.
    only_bytes: bool = False  # All such parts are of its bytes and services, and the packets are whole.


class Unexplained(Struct, frozen=True):
    """Blobs that no record names, which a restore or an upgrade has kept."""

    id: str
    reason: str
    owners: int  # How many uploads and rounds made them, or 0 if that isn't known.
    bytes: int  # On all disks, as of the last audits.


class Upkeep(Struct, frozen=True):
    """What is being done to keep every copy in its place, and what stands in the way."""

    repairing_copies: int = 0  # Missing, and being made again now.
    waiting_copies: int = 0  # On nodes that are silent, and not yet given up on.
    waiting_s: float | None = None  # Until those are. None while half of the cluster is silent.
    stuck_copies: int = 0  # Missing, and no disk that may take them has room.
    moving_bytes: int = 0  # Yet to be copied, for repairs, drains and evening out.
    moving_s: float = 0  # How long that takes at `repair_bytes_per_s`.
    wrong_clocks: dict[str, float] = {}  # By how many seconds each is ahead of most nodes.
    clocks_agree: bool = True  # Otherwise nothing expires.
    other_settings: tuple[str, ...] = ()  # Control nodes whose cluster.toml differs from the catalog.
    doubted: tuple[str, ...] = ()  # Nodes that tell of a lost commit, and can't prove it.
    unexplained: tuple[Unexplained, ...] = ()
    unchecked: str = ""  # Why a loss might not be known yet; or empty.
    kept_though_full: str = ""  # Why no capture goes early, although the disks have stopped the uploads.
    uploads_stopped: bool = False  # The disks that aren't full can't take one between them.
    unfit_files: dict[str, str] = {}  # By tap and name, why each file that lacks room isn't taken.
    # How many more machines, whichever they are, may be lost with no data lost, as the last audits found it.
    # It is at most 2. While `unchecked` says something, it may be too high.
    machines_survived: int = 0
