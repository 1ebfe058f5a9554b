# D3: the scrub checked the page cache, and not the disk

- **Found by** a review of the code against the documents of POSIX and aiohttp.
- **How it showed:** A byte that was changed on the device wasn't found in a dozen scrubs.
- **Cause:** The check used plain reads, and each pass left the blob cached for the next.
- **Fix:** The scrub, repairs and the check before a surplus copy goes read past the cache.
- **Cost:** Those reads always reach the disk.
- **Test:** `test_the_scrub_reads_the_disk_and_not_the_page_cache`, in `tests/placement/test_bad_disks.py`, and `test_damage_under_the_page_cache_is_found`, in `tests/store/test_bad_disks.py`.
