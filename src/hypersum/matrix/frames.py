"""The zstd frames in which a block keeps its symbols."""

import threading
from typing import Any

import zstandard


class Frames(threading.local):
    """Codes lists of frames, to the same bytes whether together or one by one."""

    # These calls give up the GIL once for all the frames, but zstandard lacks them where it is built
    # on the system's zstd, as in conda.
    together = {"multi_compress_to_buffer", "multi_decompress_to_buffer"} <= zstandard.backend_features

    def __init__(self) -> None:
        # Symbols seldom repeat in long runs, so the match finder is all but turned off.
        settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=10, window_log=16)
        self._packer: Any = zstandard.ZstdCompressor(compression_params=settings)
        self._unpacker: Any = zstandard.ZstdDecompressor()

    def compress(self, contents: list[memoryview]) -> Any:
        if self.together and contents:
            return self._packer.multi_compress_to_buffer(contents)
        return list(map(self._packer.compress, contents))

    def decompress(self, frames: list[memoryview]) -> Any:
        if self.together and frames:
            return self._unpacker.multi_decompress_to_buffer(frames)
        return [self._unpacker.decompress(frame, allow_extra_data=False) for frame in frames]


zstd = Frames()
