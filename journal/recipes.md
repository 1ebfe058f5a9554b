# Taking decompression out of the chain of carries

A piece could not be decompressed until the piece before it had been, so a file's nodes took turns for about 100 ns a packet with zstd, and 175 with gzip.
Undoing the entropy coding needs none of the earlier content. Each node now does that while it waits for its carry, and only copying and the walk are left in the chain: 38 ns with zstd -1, and 39 with gzip -6.
