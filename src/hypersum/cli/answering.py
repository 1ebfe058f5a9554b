"""The process in which a node answers one question of `/v1/ask`. It runs the command of that name.

So a question's fields are that command's options, and its answer is what `--json` prints. Only the options
listed here are taken, since others read or write the files of the machine that runs them.
"""

import ctypes
import errno
import io
import json
import os
import signal
import sys
import threading
from contextlib import redirect_stderr, redirect_stdout
from typing import Any

import msgspec
import typer

from hypersum.cli.common import STORE_VARIABLE
from hypersum.cli.main import make_app
from hypersum.errors import HypersumError, Unavailable
from hypersum.protocol import asking
from hypersum.protocol.config import to_toml
from hypersum.store.memory_files import memory_file

QUESTIONS = (
    *("days", "manifest", "query", "top", "stats", "host", "diff", "seen", "hunt", "taps"),
    *("drill", "minutes", "rates"),
)
FIELDS = {
    *("days", "hour", "tap", "so_far", "version", "skip_missing", "new_since", "service", "count"),
    *("src", "dst", "either", "exclude", "not_src", "not_dst"),
    *("rollup", "rollup_src", "rollup_dst", "min_packets"),
    *("n", "limit", "by", "each", "sort", "bytes", "opens", "by_service", "by_tap"),
    *("zone", "degrees", "window"),
    *("address", "links", "against", "against_hour", "against_version", "new", "gone"),
    *("baseline", "home", "watch", "all", "proto", "port", "from", "to"),
}
ANSWER_BYTES = 16 << 20
STACK_BYTES = 1 << 20  # Threads' stacks count against the limit of memory.
_PR_SET_PDEATHSIG = 1


class _Answer(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + len(data) > ANSWER_BYTES:
            raise HypersumError(
                f"the answer is over {ANSWER_BYTES >> 20} MiB: select less, or give limit or n"
            )
        return super().write(data)

    def writelines(self, lines: Any) -> None:
        for line in lines:
            self.write(line)


def fields_of(command: Any) -> dict[str, Any]:
    """Return a command's parameters by their names in a question, the arguments in their order."""
    named = {one.opts[0].lstrip("-").replace("-", "_"): one for one in command.params}
    return {name: one for name, one in named.items() if name in FIELDS}


def command_of(name: object) -> Any:
    if name not in QUESTIONS:
        raise HypersumError(f"`question` must be one of {', '.join(QUESTIONS)}")
    return typer.main.get_command(make_app(str(name))).commands[name]  # type: ignore[attr-defined]


def words_of(command: Any, question: dict[str, Any]) -> list[str]:
    """Return the command line that asks it. A mistyped filter would select everything, so it is refused."""
    fields, options, arguments = fields_of(command), ["--json"], list[str]()
    if unknown := sorted(question.keys() - fields.keys()):
        known = ", ".join(sorted(fields)) or "none"
        raise HypersumError(f"{command.name} has no field {unknown[0][:40]!r}: it takes {known}")
    for name, parameter in fields.items():
        if (value := question.get(name)) is None:
            if parameter.required:
                raise HypersumError(f"{command.name} needs the field {name!r}")
        elif getattr(parameter, "is_flag", False):
            if not isinstance(value, bool):
                raise HypersumError(f"{name} must be true or false")
            options += parameter.opts[:1] * value
        elif parameter.param_type_name == "argument":
            arguments += _texts(name, value, may_repeat=False)
        else:
            texts = _texts(name, value, may_repeat=parameter.multiple)
            options += (word for text in texts for word in (parameter.opts[0], text))
    return [*options, "--", *arguments]


def _texts(name: str, value: object, *, may_repeat: bool) -> list[str]:
    values = value if may_repeat and isinstance(value, list) else [value]
    if not values or any(type(one) not in (str, int) or one == "" for one in values):
        more = ", or a list of at least one" * may_repeat
        raise HypersumError(f"{name} must be a whole number or a text that isn't empty{more}")
    if name != "tap" and any("@" in str(one) for one in values):
        raise HypersumError(f"{name}: a node reads no @FILE: put its addresses in a list")
    return list(map(str, values))


def answer(body: bytes) -> bytes:
    if not isinstance(question := json.loads(body, object_pairs_hook=asking.without_repeats), dict):
        raise HypersumError('a question is a JSON object, as in {"question": "top", "days": "yesterday"}')
    command = command_of(question.pop("question", None))
    output, notes = io.TextIOWrapper(printed := _Answer(), "utf-8", write_through=True), io.StringIO()
    with redirect_stdout(output), redirect_stderr(notes):
        try:
            command.main(words_of(command, question), command.name, standalone_mode=False)
        except Exception as error:
            if hasattr(error, "format_message"):  # The parser's own.
                raise HypersumError(error.format_message()) from None
            raise
    lines = [msgspec.Raw(line) for line in printed.getvalue().splitlines()]
    found = lines if command.name == "manifest" else lines[0]  # That prints a line for each day.
    return msgspec.json.encode({"answer": found, "notes": notes.getvalue().splitlines()})


def main() -> None:
    if ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL) or os.getppid() != int(sys.argv[1]):
        sys.exit("its node has gone")
    threading.stack_size(STACK_BYTES)
    errand = msgspec.json.decode(sys.stdin.buffer.read(), type=asking.Errand)
    os.write(client_file := memory_file("client.toml"), to_toml(errand.client))
    os.environ[STORE_VARIABLE] = f"/proc/self/fd/{client_file}"
    try:
        status, body = 200, answer(bytes(errand.question))
    except HypersumError as error:
        status, body = error.status, str(error).encode(errors="replace")
    except (MemoryError, OSError, RuntimeError) as error:
        is_large = getattr(error, "errno", errno.ENOMEM) in (errno.ENOMEM, errno.EFBIG)
        if isinstance(error, RuntimeError) and "start new thread" not in str(error):
            raise
        failure = HypersumError(asking.TOO_LARGE) if is_large else Unavailable(str(error))
        status, body = failure.status, str(failure).encode(errors="replace")
    sys.stdout.buffer.writelines([b"%d " % status, body])
    sys.stdout.flush()
    os._exit(0)  # Threads that have been overtaken may still wait for their nodes.


if __name__ == "__main__":
    main()
