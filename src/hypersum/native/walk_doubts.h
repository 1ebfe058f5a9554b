/* Tell the records that are plainly whole from those that capture/doubts.py must look at. Nothing is refused here.
 * Each answer rests on a fixed stretch of the file, so it doesn't depend on where chunks end. */

INLINE int is_usual(uint64_t captured, uint64_t wire) { return captured && wire && wire <= MAX_RECORD && captured <= wire + 256; }
INLINE int is_near(int64_t step_s) { return step_s > -DAY_S && step_s < 366 * DAY_S; }

/* Whether a packet has an IP header whose length fits a frame of `wire` bytes. */
static int is_sound(Record r, int64_t wire) {
    Found found = find_addresses(r.link, r.frame, r.end, wire);
    if (found.outcome != SRC4 && found.outcome != SRC6) return 0;
    return length_fits(found.addresses - (found.outcome == SRC4 ? 12 : 8), r.end, (Guess){wire - (r.end - r.frame), 0});
}

/* Whether a pcapng block of another type has the fields of a packet block. */
static int is_packet_block(Bytes p, int64_t size, int big, uint64_t known) {
    if (size < 32 || load32(p + 8, big) >= known) return 0;
    int64_t captured = load32(p + 20, big), wire = load32(p + 24, big);
    return captured >= 14 && 32 + captured <= size && captured <= wire && wire <= MAX_FILLER;
}

/* Whether the low bytes of the record's own second stand in it again, where another record could have them.
 * This is asked of every record, and rules out nearly all. The next header may be read. */
INLINE int has_own_second(Bytes p, int64_t size, int erf, int big) {
    typedef uint8_t Sixteen __attribute__((vector_size(16), aligned(1), may_alias));
    typedef uint64_t Halves __attribute__((vector_size(16)));
    enum { OWN_FIELDS = 12, LEAST_RECORD = 36 };
    Bytes low = p + 4 * erf + 2 * big;
    Halves found = {0};
    for (int64_t at = OWN_FIELDS; at <= size - LEAST_RECORD; at += 16)
        found |= (Halves)((*(const Sixteen *)(low + at) == low[0]) & (*(const Sixteen *)(low + at + 1) == low[1]));
    return (found[0] | found[1]) != 0;
}

/* Whether a record ends with what could be another whole one, or with a pcap file's header. */
static int ends_with_record(Bytes p, int64_t size, int format, int big, int64_t next_s) {
    const int erf = format == ERF, header = format == PCAP_MODIFIED ? 24 : 16;
    const int64_t own_s = load32(p + 4 * erf, big);
    if (!erf && size > 24 && ends_with_header(p + size, big)) return 1;
    const int low = erf || big ? 11 : 8; /* Where a length has its low byte */
    for (int64_t at = 1, length; (length = size - at - header) > 0; at++) {
        Bytes q = p + at;
        if (OFTEN(q[low] != (uint8_t)(length + 16 * erf)) || (erf ? be16(q + 10) - 16 : load32(q + 8, big)) != length) continue;
        if (is_near(load32(q + 4 * erf, big) - own_s) || is_near(next_s - load32(q + 4 * erf, big))) return 1;
    }
    return 0;
}

/* Return `read` if the whole record at `p` is beyond doubt. Otherwise DOUBT, or SHORT with the size that would tell. */
INLINE int doubt(int read, Record *r, Bytes p, Bytes end, int format, int big, const Interface *interfaces) {
    const int erf = format == ERF, header = format == PCAPNG ? 12 : format == PCAP_MODIFIED ? 24 : 16;
    const int64_t size = r->size;
    Bytes next = p + size;
    if (end - next < header) return r->size += header, SHORT;
    if (format == PCAPNG) return load32(next, big) - 1 < 10 || load32(next, big) == 0x0a0d0d0a ? read : DOUBT;

    int64_t next_s = load32(next + 4 * erf, big), step_s = next_s - load32(p + 4 * erf, big);
    int64_t ticks_per_s = erf ? 1ll << 32 : (int64_t)interfaces->ticks_per_s;
    int64_t step = (int64_t)load32(next + 4 * !erf, big) - load32(p + 4 * !erf, big);
    uint64_t captured = erf ? be16(next + 10) - 16ll : load32(next + 8, big), wire = erf ? be16(next + 14) : load32(next + 12, big);
    if (erf ? captured - 1 > 0xffff || (next[8] & 0x7f) - 1u >= 28 : !is_usual(captured, wire)) return DOUBT;
    /* Records that it has swallowed have its second or the next one's, unless they are a restarted writer's. */
    int look = step_s || llabs(step) >= ticks_per_s / RESTARTS_PER_S || has_own_second(p, size, erf, big);
    if (!OFTEN(llabs(step_s) < DAY_S)) {
        Record after = {0};
        int read_after = read_record(&after, next, end, format, big, interfaces, 1);
        if (read_after == SHORT) return r->size += after.size, SHORT;
        if (read != PACKET || read_after != PACKET || !is_sound(*r, r->wire) || !is_sound(after, after.wire)) return DOUBT;
    }
    return !OFTEN(!look) && ends_with_record(p, size, format, big, next_s) ? DOUBT : read;
}
