"""Hypersparse matrices of packet counts: keys, addition, the tile format and summaries."""
