"""One run of tcpdump, which ends with the process that began it, and can be asked whether it still writes.

tcpdump ignores a failed write, and then writes nothing until its next rotation.
"""

import fcntl
import os
import re
import signal
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from hypersum.deploy.pauses import Moment
from hypersum.errors import HypersumError
from hypersum.tap.disk.room import NO_ROOM

_LISTENING = re.compile(r"listening on ")  # From then on it takes SIGUSR1 for a question.
_ANSWER = re.compile(r"(\d+) packets? captured, (\d+) packets? received by filter, (\d+) ")
BUFFERED_S = 2.0  # For so long the kernel may keep a packet from tcpdump.

_Output = tuple[str, int]  # The name and size of its latest file.


class Tcpdump:
    """Its files lie in `folder`, and their names have this `ending`. It holds the `locks` too.

    All that its interface has carried since `written` may be missing from them.
    """

    def __init__(
        self,
        words: Sequence[str],
        folder: Path,
        ending: str,
        locks: Sequence[int],
        on_note: Callable[[str], None],
        now: Callable[[], Moment],
    ) -> None:
        self._now = now
        self.written = self._asked = now()
        self._folder, self._ending, self._on_note = folder, ending, on_note
        self._captured, self._outputs = 0, [("", -2), ("", -1)]
        self.lacked_room = False
        line, self._lifeline = os.pipe()
        try:
            self._process = subprocess.Popen(
                words,
                stdin=line,
                stderr=subprocess.PIPE,
                pass_fds=locks,
                env=os.environ | {"TZ": "UTC", "LC_ALL": "C"},
                errors="replace",
            )
        except FileNotFoundError:
            raise HypersumError("tcpdump is not installed: install it, or put it on PATH") from None
        # The kernel kills it when this pipe closes. A parent's death signal would lapse as it gives up root.
        fcntl.fcntl(line, fcntl.F_SETOWN, self._process.pid)
        fcntl.fcntl(line, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(line, fcntl.F_SETFL, os.O_ASYNC)
        os.close(line)

    def begin(self) -> None:
        """Wait until it listens, or has ended."""
        if found := self._read_until(_LISTENING):
            self._on_note(found.string)

    def _read_until(self, pattern: re.Pattern[str] | None) -> re.Match[str] | None:
        for line in map(str.rstrip, self._process.stderr or ()):
            if pattern and (found := pattern.search(line)):
                return found
            self.lacked_room |= any(os.strerror(number) in line for number in NO_ROOM)
            if line:
                self._on_note(line)
        return None

    def is_writing(self) -> bool | None:
        """Return False if it has taken packets that no file has gained, and None if it has ended.

        It answers only between packets, and flushes each. So those that it took between two answers are
        written between a look before the first and a look after the second.
        """
        now = self._now()
        self._process.send_signal(signal.SIGUSR1)
        if not (answer := self._read_until(_ANSWER)):
            return None
        earlier, output = self._outputs
        if has_taken := int(answer[1]) != self._captured:
            self._captured, output = int(answer[1]), self._output_after(output)
        if (
            output != self._outputs[1] and self._outputs[1][0] and output[1]
        ):  # No write before this had failed.
            self.written = self._asked
        captured, received, dropped = map(int, answer.groups())
        self._asked = Moment(now.time_s - BUFFERED_S, now.packets - (received - dropped - captured) % 2**32)
        self._outputs = [self._outputs[1], output]
        return not has_taken or output != earlier

    def _output_after(self, before: _Output) -> _Output:
        """In an outage the folder may have many files, so it is listed only if the latest hasn't grown."""
        with suppress(OSError):
            if before[0] and (size := (self._folder / before[0]).stat().st_size) != before[1]:
                return before[0], size
        with suppress(OSError, ValueError):
            name = max(name for name in os.listdir(self._folder) if name.endswith(self._ending))  # noqa: PTH208
            return name, (self._folder / name).stat().st_size
        return "", 0

    def end(self) -> int:
        """End it if it still runs, and return its exit status."""
        with self._process as process:
            process.terminate()
            self._read_until(None)
        os.close(self._lifeline)
        return process.returncode
