"""A node's log says where its event loop was while it stood still."""

import asyncio
import time

from hypersum.server import long_steps


def test_a_step_that_works_for_long_is_logged_once_and_one_that_is_paused_is_not(caplog, monkeypatch):
    def work_until_it_is_logged():
        while not caplog.records:
            pass
        until_s = time.thread_time() + 3 * long_steps.LONG_S
        while time.thread_time() < until_s:
            pass

    async def scenario():
        watching = asyncio.ensure_future(long_steps.tell_of_long_steps())
        await asyncio.sleep(0)
        time.sleep(3 * long_steps.LONG_S)
        assert not caplog.records
        work_until_it_is_logged()
        watching.cancel()

    monkeypatch.setattr(long_steps, "LONG_S", 0.1)
    monkeypatch.setattr(long_steps, "LOOK_S", 0.01)
    asyncio.run(scenario())
    [record] = caplog.records
    assert "work_until_it_is_logged" in record.fields["stack"]
