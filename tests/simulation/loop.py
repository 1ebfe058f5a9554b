"""An event loop on virtual time, shared by simulated processes that can be paused or killed.

Inside `simulate`, clocks, random numbers and threads all follow from the seed. So does the order of
sets of tasks and futures. The product sorts sets of strings wherever their order matters.
"""

import asyncio
import contextvars
import heapq
import itertools
import random
import sys
from concurrent.futures import Executor, Future
from contextlib import ExitStack
from unittest.mock import patch
from zlib import crc32

from hypersum.node import counting, transport
from hypersum.periods import start_s

DAY = "2027-01-04"
START_S, END_S = 1000.0, 1600.0
_PROCESS = contextvars.ContextVar("process", default=None)


class Process:
    """Owns every task and timer that starts from it. A dead one is never resumed, so no `finally` runs."""

    def __init__(self, name, skew_s=0.0):
        self.name, self.skew_s = name, skew_s
        self.paused = self.dead = False
        self.held = []
        self.context = contextvars.Context()
        self.context.run(_PROCESS.set, self)

    def spawn(self, coroutine):
        return asyncio.get_running_loop().create_task(coroutine, context=self.context.copy())

    def resume(self):
        self.paused, held, self.held = False, self.held, []
        asyncio.get_running_loop()._ready.extend(held)


running_process = _PROCESS.get


def process_of(handle):
    return handle._context.get(_PROCESS)


class _Task(asyncio.Task):
    def __init__(self, coroutine, *, loop, context=None):
        self._number = next(loop.numbers)
        super().__init__(coroutine, loop=loop, context=context)

    def __hash__(self):
        return self._number


class _Future(asyncio.Future):
    def __init__(self, loop):
        self._number = next(loop.numbers)
        super().__init__(loop=loop)

    def __hash__(self):
        return self._number


class Threads(Executor):
    """Runs each job on the loop, after a delay."""

    def __init__(self, *_):
        pass

    def submit(self, function, *args, **kwargs):
        future, loop = Future(), asyncio.get_running_loop()

        async def run():
            await asyncio.sleep(loop.thread_delay_s())
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(loop.in_thread(lambda: function(*args, **kwargs)))
                except Exception as error:
                    future.set_exception(error)

        loop.create_task(run())
        return future


def _wait_in_thread(coroutine, _loop):
    """A thread's call into the loop. Simulated senders always have their next bytes ready."""
    future = Future()
    try:
        coroutine.send(None)
    except StopIteration as stop:
        future.set_result(stop.value)
        return future
    raise AssertionError("a simulated thread can't wait")


class Loop(asyncio.BaseEventLoop):
    def __init__(self):
        super().__init__()
        self.now_s = START_S
        self.numbers = itertools.count()
        self.ending = False
        self.patches = ExitStack()  # These last until every task has ended.
        self.set_task_factory(lambda loop, coroutine, **options: _Task(coroutine, loop=loop, **options))

    def time(self):
        return self.now_s

    def create_future(self):
        return _Future(self)

    def thread_delay_s(self):
        return random.expovariate(1 / 0.003) if random.random() < 0.99 else random.uniform(0, 1.5)

    def in_thread(self, function):
        return function()

    def run_in_executor(self, executor, function, *args):
        return asyncio.wrap_future(Threads().submit(function, *args))

    def run_ready(self, handles):
        for handle in handles:
            if not handle._cancelled:
                process = process_of(handle)
                if process and (process.paused or process.dead) and not self.ending:
                    process.held.append(handle)
                else:
                    handle._run()

    def _write_to_self(self):
        pass

    def _run_once(self):
        timers = self._scheduled
        if not self._ready and not self._stopping:
            assert timers, "every task waits for ever"
            self.now_s = max(self.now_s, timers[0]._when)
            assert self.now_s < END_S or self.ending, "the schedule never ends"
        while timers and timers[0]._when <= self.now_s:
            self._ready.append(heapq.heappop(timers))
        handles = list(self._ready)
        self._ready.clear()
        self.run_ready(handles)


def simulate(main, seed, loop=None):
    """Return the result of the coroutine `main`. An exception that no task awaited fails it too."""
    loop, stray, processes = loop or Loop(), [], []
    loop.set_exception_handler(lambda _, context: stray.append(context))

    def wall_s():
        process = _PROCESS.get()
        return start_s(DAY) + loop.now_s + (process.skew_s if process else 0)

    def remembered(self, *args, __init__=Process.__init__):
        __init__(self, *args)
        processes.append(self)

    replacements = {"monotonic": loop.time, "ThreadPoolExecutor": Threads}
    with loop.patches as stack, ExitStack() as ending:
        for name, module in list(sys.modules.items()):
            for attribute in replacements.keys() & vars(module) if name.startswith("hypersum.") else ():
                stack.enter_context(patch.object(module, attribute, replacements[attribute]))
        stack.enter_context(patch("time.time", wall_s))
        stack.enter_context(patch("time.monotonic", loop.time))
        stack.enter_context(patch("time.clock_gettime", lambda _: loop.time()))
        stack.enter_context(patch("time.process_time", lambda: 0.0))
        stack.enter_context(patch("os.urandom", random.randbytes))
        stack.enter_context(patch("asyncio.run_coroutine_threadsafe", _wait_in_thread))
        # A simulated thread is the loop itself, so it may neither wait for that nor change its priority.
        stack.enter_context(patch.object(counting, "PASS_S", 0))
        stack.enter_context(
            patch.object(transport.Line, "__hash__", lambda line: crc32(line.address.encode()))
        )
        stack.enter_context(patch.object(Process, "__init__", remembered))
        stack.callback(random.setstate, random.getstate())
        ending.callback(_end, loop, processes)
        random.seed(seed)
        result = loop.run_until_complete(main)
        # A second attempt that fails after the first has won is dropped unread, which does no harm.
        bugs = [one for one in stray if not isinstance(one.get("exception"), transport.HypersumError)]
        assert not bugs, bugs[0]
        return result


def _end(loop, processes):
    loop.ending = True
    for process in processes:
        loop._ready.extend(process.held)
    while tasks := asyncio.all_tasks(loop):
        for task in tasks:
            task.cancel()
        loop.run_until_complete(asyncio.wait(tasks, timeout=1))
    loop.run_until_complete(loop.shutdown_asyncgens())
    loop.close()
