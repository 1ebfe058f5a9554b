"""The books tell an uploader only what the catalog has."""

import asyncio
import io

import pytest

from hypersum.capture.count import count_capture
from hypersum.plan.receipt import Receipt
from hypersum.store.books import Books
from hypersum.store.commits import Commits, Deposed
from hypersum.store.sqlite import SqliteCatalog
from tests.client.commands import Traffic

DAY = "2027-01-04"


def receipt_of(data):
    census = count_capture(io.BytesIO(data), on_leaf=lambda leaf: None, sample_stride=100)
    return Receipt("tap", "00.pcap", 0, census, (), days=(DAY,))


def test_a_longer_file_never_skips_the_packets_of_an_uncommitted_receipt(tmp_path):
    """Otherwise the shorter, sent again to the next coordinator, would skip them too."""

    async def scenario(catalog):
        commits = await Commits.take_over(catalog, None, "first", {})
        books, committing = Books(commits, {}, None), asyncio.create_task(commits.run())
        await books.load([DAY])
        catalog.commit = lambda **change: asyncio.sleep(0.01, result=False)  # Another has taken over.
        receipts = [receipt_of(Traffic(DAY).pcap(count)) for count in (100, 300)]
        offers = [books.offer(receipt, (), check=lambda: None) for receipt in receipts]
        outcomes = await asyncio.gather(*offers, return_exceptions=True)
        with pytest.raises(Deposed):
            await committing
        await catalog.close()
        return [type(outcome) for outcome in outcomes]

    assert asyncio.run(scenario(SqliteCatalog(tmp_path / "catalog", shared=False))) == [Deposed, Deposed]
