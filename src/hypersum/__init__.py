"""Exact source-by-destination packet matrices."""
