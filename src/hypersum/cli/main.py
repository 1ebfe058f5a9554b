"""The `hypersum` command. It imports only the module of the command that is run."""

import atexit
import gc
import io
import os
import signal
import sys
from importlib import import_module
from pathlib import Path
from typing import Annotated, Any

import typer
from typer.core import TyperCommand, TyperOption

from hypersum.cli.common import STORE_VARIABLE, note
from hypersum.cli.waking import wake_at_signals
from hypersum.errors import HypersumError

# Each module has `register(app)`, which adds these commands. Help lists them in this order.
COMMANDS = {
    "demo": "demo",
    "generate": "generate",
    "making": "build send publish rebuild",
    "reading": "days manifest verify query top stats",
    "hunting": "host diff seen hunt taps",
    "drilling": "drill minutes packets",
    "graphing": "rates ask",
    "export": "export anonymize",
    "console": "console",
    "status": "status health usage",
    "retract": "retract",
    "deleting": "delete",
    "operating": "salvage discard tap token",
    "archive": "archive",
    "cluster": "cluster",
    "node": "node",
}
# Their commands have scratch, an unfinished file or nodes, which only unwinding removes.
UNWINDING = "demo", "reading", "hunting", "drilling", "graphing", "export", "console"


class _Command(TyperCommand):
    """It refuses two values for an option that takes one, where the parser would drop the first."""

    def get_short_help_str(self, limit: int = 45) -> str:
        """Give the whole first sentence. A narrow terminal then wraps it, and doesn't cut it off."""
        return super().get_short_help_str(sys.maxsize)

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        options = [option for option in self.params if isinstance(option, TyperOption)]
        single = [option for option in options if not (option.multiple or option.is_flag or option.count)]
        for option in single:
            option.multiple = True
        parser = self.make_parser(ctx)
        for option in single:
            option.multiple = False
        given = parser.parse_args(list(args))[0]
        for option in single:
            if len(set(given.get(str(option.name), ()))) > 1:
                ctx.fail(f"{option.opts[0]} takes one value, and was given several: keep one")
        return super().parse_args(ctx, args)


def _print_version(wanted: bool) -> None:
    if wanted:
        from importlib.metadata import version

        print("hypersum", version("hypersum"))
        raise typer.Exit


def _options(
    store: Annotated[Path | None, typer.Option(help="A client file, a `build` folder or an archive.")] = None,
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Exact source-by-destination packet matrices from packet captures."""
    if store is not None:
        os.environ[STORE_VARIABLE] = str(store)


def make_app(command: str | None = None) -> typer.Typer:
    """Return an app that knows `command`, or every command if that isn't one."""
    app = typer.Typer(
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"max_content_width": 120, "help_option_names": ["-h", "--help"]},
    )
    app.callback()(_options)
    owners = [module for module, commands in COMMANDS.items() if command in commands.split()]
    for module in owners or COMMANDS:
        import_module(f"hypersum.cli.{module}").register(app)
    # Typer takes about 4 ms to prepare each command.
    wanted = [one for one in app.registered_commands if getattr(one.callback, "__name__", "") == command]
    app.registered_commands = wanted or app.registered_commands
    for group in (app, *(info.typer_instance for info in app.registered_groups)):
        for registered in group.registered_commands if group else ():
            registered.cls = _Command
    return app


def _fill_closed_streams() -> None:
    """A socket or a file would otherwise take a closed one's number, and be read or written in its place."""
    for name, mode in ("stdin", "r"), ("stdout", "w"), ("stderr", "w"):
        if getattr(sys, name) is None:
            # It gets the lowest free number. It can only be written, so a closed input isn't an empty one.
            os.set_inheritable(descriptor := os.open(os.devnull, os.O_WRONLY), True)
            setattr(sys, name, os.fdopen(descriptor, mode))


def _buffer_output() -> None:
    """With PYTHONUNBUFFERED it is a raw file, whose `write` may take only some of the bytes."""
    if isinstance(sys.stdout, io.TextIOWrapper) and isinstance(sys.stdout.buffer, io.RawIOBase):
        old = sys.stdout
        sys.stdout = os.fdopen(old.fileno(), "w", 1, old.encoding, old.errors, closefd=False)


def _unwind_at_signals() -> None:
    """Have SIGTERM and SIGHUP end the command as Ctrl-C does, unless they are ignored, as under `nohup`."""

    def unwind(number: int, _: object) -> None:
        for one in numbers:  # `timeout` and a closing terminal each send theirs twice.
            signal.signal(one, lambda *_: None)
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # Or the last flush could wait for a full pipe.
        sys.exit(128 + number)

    numbers = [one for one in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(one) is not signal.SIG_IGN]
    for number in numbers:
        signal.signal(number, unwind)


def main() -> None:
    _fill_closed_streams()
    _buffer_output()
    # JSON must be UTF-8, and a locale may lack a label's letters.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8", errors="surrogateescape")
    # Nothing here multiplies dense matrices, and OpenBLAS would start a thread for each core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # The last collection would walk every imported object: a quarter of a small query's time.
    atexit.register(gc.freeze)
    words = sys.argv[3:] if sys.argv[1:2] == ["--store"] else sys.argv[1:]
    command = next((word for word in words if not word.startswith("-")), None)
    if any(command in COMMANDS[module].split() for module in UNWINDING):
        _unwind_at_signals()
    if command != "node":  # Its event loop does that.
        wake_at_signals()
    output = sys.stdout  # At a closed pipe, typer puts one in its place whose `flush` hides the error.
    try:
        try:
            make_app(command)(prog_name="hypersum")
        finally:
            output.flush()  # Here a full disk can still change the exit status.
    except (HypersumError, OSError) as error:
        if isinstance(error, OSError) and error.filename:
            note(f"hypersum: {error.filename}: {error.strerror}")
        elif not isinstance(error, BrokenPipeError):
            note(f"hypersum: {error}")
        # Python would try again to flush what couldn't be written, and print a second error.
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        sys.exit(1)
