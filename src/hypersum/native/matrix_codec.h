/* What the codec's plain and vector loops share. */
#include "matrix.h"

/* A tag below FIRST_REPEAT is the bit length of a word's change. Then come ROW_LENGTHS tags for
 * each width of distance, for a word that repeats the column of an earlier cell. */
enum { FIRST_REPEAT = 65, ROW_LENGTHS = 33, KINDS = 4, LARGE_COUNTS = 0xff, SMALL_COUNT_BITS = 15, BATCH = 256 };

GENERIC u64 distance_width(u64 kind) { return 4 * kind + (kind > 0); }

/* A repeat's tag, less its value's bit length. */
GENERIC u64 skipped_tags(u64 kind) { return FIRST_REPEAT - 1 + kind * ROW_LENGTHS - distance_width(kind); }

/* The bits of a word that a repeat copies: an IPv4 column, or half of an IPv6 address. */
GENERIC u64 copied(int words) { return words == 1 ? UINT32_MAX : UINT64_MAX; }
GENERIC u64 row_of(int words, u64 word) { return words == 1 ? word >> 32 : 0; }

/* It holds the `fill` bits of the byte at `at`, and may write 8 bytes there. */
typedef struct {
    uint8_t *at;
    u64 held, fill;
} Writer;

typedef struct {
    const uint8_t *bits;
    size_t at, size; /* In bits, and in bytes. */
} Reader;

/* For each word of a batch: an earlier cell that it may repeat, and that cell's word. */
typedef struct {
    u64 cells[BATCH], words[BATCH];
} Lookback;

/* `value` has no bits beyond `width`. */
GENERIC void put_short(Writer *w, u64 value, u64 width) {
    w->held |= value << w->fill;
    w->fill += width;
    memcpy(w->at, &w->held, 8);
    w->at += w->fill / 8;
    w->held >>= w->fill & 56;
    w->fill %= 8;
}

/* The same for any width. Long values are usual in wide keys, which take two steps and no branch. */
GENERIC void put(int words, Writer *w, u64 value, u64 width) {
    if (words > 1 || RARELY(width > 56)) {
        put_short(w, (uint32_t)value, least(width, 32));
        value >>= 32, width -= least(width, 32);
    }
    put_short(w, value, width);
}

typedef size_t PackKeys(int words, const u64 *keys, size_t start, size_t size, const Lookback *, uint8_t *tags,
                        Writer *);
typedef size_t PackCounts(const u64 *counts, size_t pairs, uint8_t *symbols, Writer *w);
typedef size_t UnpackCounts(const uint8_t *symbols, size_t pairs, Reader *r, u64 *counts);

#pragma GCC visibility push(hidden)
PackKeys pack_keys_256, pack_keys_512;
PackCounts pack_counts_256, pack_counts_512;
UnpackCounts unpack_counts_256, unpack_counts_512;
size_t unpack_keys_512(int words, const uint8_t *tags, Reader *r, Run out);
#pragma GCC visibility pop
