# S302: one `export` of a day with a scan exhausts the memory of node after node

- **Found by** an independent tester of overload and security.
- **How it showed:** One source had scanned 120 million addresses in order. An export took two of three one-core nodes to 2.8 GiB, and with 200 million and 4 GiB each, all three died in turn.
- **Cause:** A sweep merged results that were small when encoded, by decoding all of them at once. A tile of consecutive addresses is that small, whatever its cells. A rolled-up row had the same fault: a node finished it however long it was, and so made a reply of any size.
- **Fix:** Sizes are counted in cells, which a tile's index gives without decoding. Only results with few cells are merged, and the merge streams, since thousands of small ones add up too. A long rolled-up row is left to the reader, which finishes it piece by piece from a temporary file. A reader that turns columns round checks its room chunk by chunk. Replies are still budgeted in encoded bytes, since they are held encoded.
- **Cost:** A long rolled-up row without `top` is added up on the analyst's machine.
- **Test:** `tests/analysis/test_scanned_days.py`.
