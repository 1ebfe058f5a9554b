"""Under libfaketime 0.9.10, every `time.sleep` of Python 3.11 fails with EINVAL. A wrong clock doesn't."""

import select
import time

time.sleep = lambda seconds: select.select((), (), (), seconds)
