"""O35: `cluster backup` replaces a symbolic link or a named pipe with a file, and the real backup goes stale.

Needs etcd. The backup's name is a link to an earlier backup in another folder, as on a mounted share. A
named pipe stands for any file that isn't a regular one. With --control the earlier backup is named
directly.
"""

import os

from lib import CONTROL, Site, main, say


def case(root):
    site = Site(root, 3).up()
    (root / "share").mkdir()
    real, link, pipe = root / "share" / "catalog.backup", root / "catalog.backup", root / "pipe"
    site.must("cluster", "backup", real)
    link.symlink_to(real)
    os.mkfifo(pipe)
    reader, before = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), real.read_bytes()
    site.must("token", "create", "ana", "--role", "read")
    done = site.run("cluster", "backup", real if CONTROL else link)
    say("backup:", done.returncode, done.stderr.strip())
    if not CONTROL:
        say("backup to the pipe:", site.run("cluster", "backup", pipe, seconds=20).stderr.strip())
    os.close(reader)
    stale = not done.returncode and real.read_bytes() == before
    return stale or not link.is_symlink() or not pipe.is_fifo(), (
        f"expected the earlier backup replaced, or a refusal; it is {'stale' if stale else 'not stale'}, "
        "the link is "
        f"{'kept' if link.is_symlink() else 'replaced'}, "
        f"and the pipe is {'kept' if pipe.is_fifo() else 'replaced'}"
    )


main(case)
