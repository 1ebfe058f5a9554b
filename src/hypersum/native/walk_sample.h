/* A capture's sample: the marks of its packets with the lowest ranks (journal/shared-packets.md).
 * A rank is a hash of the IP header and the second, so a packet has the same one in every copy that can be counted.
 * Marks are stored, so their values must never change. tests/capture/test_sample.py has them in plain Python. */

#define SAMPLE_MARKS 64  /* capture.sample.SAMPLE_MARKS */
#define MARKED_BYTES 128 /* Of a packet's content */

typedef struct __attribute__((packed)) { uint32_t rank, content, index; uint64_t time_us; } Mark;
/* capture.window.Sampler. A packet is marked if its rank is at most `most` and its time is within the `wanted`. */
typedef struct {
    uint64_t most, wanted_from_us, wanted_to_us, count, first_us, last_us, is_unordered, first_at_midnight;
    Mark marks[];
} Sampler;

INLINE uint64_t word_at(Bytes p) {
    uint64_t word;
    return memcpy(&word, p, 8), word;
}

INLINE uint64_t fold(uint64_t a, uint64_t b) {
    unsigned __int128 product = (unsigned __int128)a * (b ^ 0x9e3779b97f4a7c15);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

/* Of a header of 20 bytes, or 40 if it `is_long`. `seed` is the mix of its packet's second. */
INLINE uint64_t rank_of(Bytes header, int is_long, uint64_t seed) {
    uint64_t hash = fold(word_at(header) ^ seed, word_at(header + 8));
    if (is_long) hash = fold(hash ^ word_at(header + 16), word_at(header + 24));
    return (hash ^ (is_long ? word_at(header + 32) : load32(header + 16, 0))) * 0xbf58476d1ce4e5b9 >> 32;
}

/* A packet with no addresses has its frame's first 16 bytes and its wire length for a header. */
static uint64_t rank_of_unaddressed(Bytes frame, int64_t size, uint32_t wire, uint64_t seed) {
    uint8_t header[20] = {0};
    memcpy(header, frame, size < 16 ? size : 16), memcpy(header + 16, &wire, 4);
    return rank_of(header, 0, seed);
}

static int compare_marks(const void *left, const void *right) {
    const Mark *a = left, *b = right;
    if (a->rank != b->rank) return a->rank < b->rank ? -1 : 1;
    return a->time_us != b->time_us ? (a->time_us < b->time_us ? -1 : 1) : (a->index > b->index) - (a->index < b->index);
}

/* `ip` to `end` is the packet's content, or NULL if it has no addresses. Full of marks, it keeps the lowest. */
static __attribute__((noinline, cold)) void add_mark(Sampler *sampler, uint64_t room, uint64_t rank, uint64_t index,
                                                     uint64_t time_us, Bytes ip, Bytes end) {
    if (time_us < sampler->wanted_from_us || time_us > sampler->wanted_to_us) return;
    Mark mark = {rank, 0, index < UINT32_MAX ? index : UINT32_MAX, time_us};
    const Mark *highest = sampler->marks + SAMPLE_MARKS - 1;
    /* A flood of equal headers has one rank for a whole second. */
    if (sampler->count >= SAMPLE_MARKS && room == 2 * SAMPLE_MARKS && sampler->most < UINT32_MAX && compare_marks(&mark, highest) > 0) return;
    if (ip) {
        uint64_t words[MARKED_BYTES / 8] = {0}, size = end - ip < MARKED_BYTES ? end - ip : MARKED_BYTES, hash = size;
        memcpy(words, ip, size);
        for (uint64_t at = 0; 8 * at < size; at++) hash = mix(hash ^ words[at]);
        /* Its upper half stands for the 8 bytes after the header alone, and is 0 if the capture lacks them. */
        int64_t header = ip[0] >> 4 == 4 ? 4 * (ip[0] & 15) : 40;
        uint32_t opening = end - ip >= header + 8 ? mix(word_at(ip + header)) % 0xffff + 1 : 0;
        mark.content = opening << 16 | (hash & 0xffff) | 1;
    }
    sampler->marks[sampler->count++] = mark;
    if (sampler->count == room) {
        qsort(sampler->marks, room, sizeof(Mark), compare_marks);
        sampler->count = SAMPLE_MARKS, sampler->most = highest->rank;
    }
}

INLINE void note_time(Sampler *sampler, uint64_t time_us) {
    if (!OFTEN(time_us >= sampler->first_us)) sampler->first_us = time_us;
    sampler->last_us = time_us > sampler->last_us ? time_us : sampler->last_us;
}
