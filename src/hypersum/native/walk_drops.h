/* The packets that a record says were lost just before it. Counts for a whole capture are capture/drops.py's. */

enum { STATISTICS_BLOCK = 5, DROP_COUNT = 4, DROP_COUNT_BYTES = 12 };
#define MOST_DROPS UINT32_MAX /* For one record, so that no sum overflows. */

/* Those of a whole enhanced packet block, whose frame has `captured` bytes. */
INLINE uint64_t option_drops(Bytes p, int64_t size, int64_t captured, int big) {
    for (int64_t at = 28 + (captured + 3) / 4 * 4; at + DROP_COUNT_BYTES + 4 <= size;) {
        uint32_t head = load32(p + at, big), code = big ? head >> 16 : head & 0xffff, length = big ? head & 0xffff : head >> 16;
        if (!code) break;
        if (code == DROP_COUNT && length == 8) {
            uint32_t high = load32(p + at + 4 + 4 * !big, big), low = load32(p + at + 4 + 4 * big, big);
            return (high & low) == UINT32_MAX ? 0 : high ? MOST_DROPS : low; /* All ones mean unknown. */
        }
        at += 4 + (length + 3) / 4 * 4;
    }
    return 0;
}

/* Those of a whole pcapng block with a packet. The obsolete kind has a field, in which all ones mean unknown. */
INLINE uint64_t block_drops(Bytes p, int64_t size, int big) {
    if (load32(p, big) == 6) return option_drops(p, size, load32(p + 20, big), big);
    uint64_t field = 256u * p[10 + !big] + p[10 + big];
    return load32(p, big) == 2 && field != 0xffff ? field : 0;
}

/* Those of an ERF record. The other types of packet have a colour in place of the loss counter. */
INLINE uint64_t erf_drops(Bytes p) {
    int type = p[8] & 0x7f;
    return type == 1 || type == 2 || type == 22 || type == 23 ? be16(p + 12) : 0;
}
