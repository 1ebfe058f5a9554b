"""Keys, addition, the tile format and summaries. Knows nothing of packets or sockets."""
