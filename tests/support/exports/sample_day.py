"""The hours and the addresses of a day to export."""

from tests.exports.samples import random_cells

HOURS = {0: random_cells(1, 300), 7: random_cells(2, 300)}

IPV4 = {"src": ["0.0.0.0/0"]}
