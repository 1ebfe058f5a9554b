"""The coordinator's housekeeping: repairs, moves, drains and expiry."""
