"""Associative arrays over a day's cells, with D4M's algebra."""
