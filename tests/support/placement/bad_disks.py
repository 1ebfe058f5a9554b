"""A disk that cannot be listed."""

import errno
import os
from unittest.mock import patch


def unlistable(folder, code=errno.EUCLEAN):
    def scandir(path, real=os.scandir):
        if path in (folder, str(folder)):
            raise OSError(code, os.strerror(code))
        return real(path)

    return patch("os.scandir", scandir)
