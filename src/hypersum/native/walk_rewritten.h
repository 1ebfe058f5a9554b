/* What `editcap` changes in a packet when it copies a capture, and so in the identity.
 * Stored identities can't be changed to leave those things out, so the walk also adds up the difference. */

enum { LINK_PFLOG = 117, LINK_NFLOG = 239 };
#define PFLOG_NUMBERS 44 /* Where a pflog header has four numbers of users and processes. */

INLINE int is_binary(uint64_t ticks_per_s) { return !(ticks_per_s & (ticks_per_s - 1)); }

INLINE int may_be_rewritten(const Record *r, int ng, int big) {
    return (ng && (!r->timed || is_binary(r->ticks_per_s))) || (big && (r->link == LINK_NFLOG || r->link == LINK_PFLOG));
}

INLINE void reverse(uint8_t *p, int size) {
    for (int i = 0; i < size / 2; i++) {
        uint8_t byte = p[i];
        p[i] = p[size - 1 - i], p[size - 1 - i] = byte;
    }
}

/* Put a firewall's big-endian log header in the order of the machines that this runs on. */
static void to_little_endian(int64_t link, uint8_t *p, int64_t size) {
    if (link == LINK_PFLOG)
        for (int at = PFLOG_NUMBERS; at < PFLOG_NUMBERS + 16 && at + 4 <= size && at + 4 <= p[0]; at += 4) reverse(p + at, 4);
    if (link == LINK_NFLOG)
        for (int64_t at = 4, length = 4; at + 4 <= size && length >= 4; at += (length + 3) & ~3)
            length = be16(p + at), reverse(p + at, 2), reverse(p + at + 2, 2);
}

static void add_hash(uint64_t *sums, int64_t sign, uint64_t place, uint64_t time_us, uint64_t wire, Bytes frame, int64_t size) {
    Batch batch;
    start_batch(&batch, frame, frame + size);
    hash_batch(&batch, identify(&batch, 0, place, time_us, wire << 32 | size, frame));
    sums[0] += sign * batch.sums[0], sums[1] += sign * batch.sums[1];
}

/* A binary time goes down to a nanosecond and down again to a tick, and a packet with no time gets that of 1970. */
static void note_rewritten(const Record *r, int ng, int big, uint64_t place, uint64_t time_us, uint64_t *difference) {
    typedef unsigned __int128 Wide;
    int64_t size = r->end - r->frame;
    uint64_t copy_us = r->timed ? time_us : 0, per_s = r->ticks_per_s;
    if (ng && r->timed && is_binary(per_s))
        copy_us = r->second * 1000000 + microseconds((Wide)r->ticks * 1000000000 / per_s * per_s / 1000000000, per_s);
    uint8_t *copy = big && (r->link == LINK_NFLOG || r->link == LINK_PFLOG) && size ? malloc(size) : NULL;
    if (copy) to_little_endian(r->link, memcpy(copy, r->frame, size), size);
    if (copy || copy_us != time_us) {
        add_hash(difference, -1, place, time_us, r->wire, r->frame, size);
        add_hash(difference, 1, place, copy_us, r->wire, copy ? copy : r->frame, size);
    }
    free(copy);
}
