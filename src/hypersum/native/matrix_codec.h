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

GENERIC u64 low_bits(u64 value, u64 width) { return value & (((u64)1 << width) - 1); }

/* The next 57 bits or more. Past the end of its stream a reader gets zeros, and the final check notices. */
GENERIC u64 peek(const Reader *r, size_t skipped) {
    u64 word = 0, at = r->at + skipped;
    if (!RARELY(at / 8 > r->size)) memcpy(&word, r->bits + at / 8, 8);
    return word >> at % 8;
}

/* `mask` has `width` ones. As in `put`, wide keys take two steps and no branch. */
GENERIC u64 take(int words, Reader *r, u64 width, u64 mask) {
    u64 word = peek(r, 0);
    if (words > 1 || RARELY(width > 56)) word |= peek(r, 32) << 32;
    r->at += width;
    return word & mask;
}

GENERIC u64 get_low(Reader *r, u64 width) { return take(1, r, width, low_bits(-1, width)); }

/* A strip's symbol is the bit length of a change, or from FIRST_COMMON on the slot of a common value. */
enum { FIRST_COMMON = 65, COMMON_VALUES = 32 };

typedef struct {
    u64 filled, values[COMMON_VALUES]; /* A bit for each slot that has a value. The others hold 0. */
} Common;

/* Where the writer may keep a common value: in one slot of each half. */
#define SLOT_FACTOR ((uint32_t)(GOLDEN >> 32))
GENERIC uint32_t slot_hash(u64 value) { return (uint32_t)(value ^ value >> 32) * SLOT_FACTOR; }
GENERIC u64 first_slot(u64 value) { return slot_hash(value) >> 28; }
GENERIC u64 second_slot(u64 value) { return COMMON_VALUES / 2 + (slot_hash(value) >> 24 & 15); }

typedef size_t PackKeys(int words, const u64 *keys, size_t start, size_t size, const Lookback *, uint8_t *tags,
                        Writer *);
typedef size_t PackCounts(const u64 *counts, size_t pairs, uint8_t *symbols, Writer *w);
typedef size_t PackStrip(const u64 *values, const u64 *changes, size_t size, const Common *, uint8_t *symbols, Writer *);
typedef size_t UnpackCounts(const uint8_t *symbols, size_t pairs, Reader *r, u64 *counts);

#pragma GCC visibility push(hidden)
PackKeys pack_keys_256, pack_keys_512;
PackCounts pack_counts_256, pack_counts_512;
PackStrip pack_strip_256, pack_strip_512;
UnpackCounts unpack_counts_256, unpack_counts_512;
size_t unpack_keys_512(int words, const uint8_t *tags, Reader *r, Run out);
size_t unpack_strip_512(const uint8_t *symbols, size_t size, const Common *, Reader *r, u64 *values);
size_t huffman_frame(const uint8_t *symbols, size_t size, uint8_t *out);
void pack_counts(const u64 *counts, size_t size, uint8_t *widths, Writer *);
void unpack_counts(const uint8_t *widths, size_t size, Reader *, u64 *counts);
#pragma GCC visibility pop
