"""The hand-over of zstd up to 0.6.0: the library decodes each piece, and made-up blocks move its state."""

from dataclasses import replace
from unittest.mock import patch

from hypersum.capture import compression
from tests.support.capture.made_up_blocks.zstd import zstd_frame


def in_use():
    """A context in which every zstd frame is decoded that way."""
    zstd, *others = compression.CODECS
    resumers = compression._RESUMERS | {"zstd": zstd_frame}
    return patch.multiple(compression, CODECS=(replace(zstd, member=zstd_frame), *others), _RESUMERS=resumers)
