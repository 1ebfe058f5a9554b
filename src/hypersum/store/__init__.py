"""Durable blobs, the catalog and its two backends. Knows nothing of scheduling."""
