/* A recipe: some blocks of zstd or gzip with their entropy coding undone, which leaves literals and matches.
 * Making one needs none of the content before it. recipe.c then copies the content together. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "cloned.h"

#define INLINE static inline __attribute__((always_inline))
#define RARELY(test) __builtin_expect(!!(test), 0)

typedef const uint8_t *Bytes;
enum { GOES_ON, ENDED, DECLINED }; /* capture.recipes.Status */
enum { PART_BYTES = 1 << 17, MOST_SEQUENCES = PART_BYTES / 3, OVERSHOOT = 32 };

/* A recipe is a series of parts, each for at most PART_BYTES of content. This header is followed by the sequences,
 * and then by the literals. Its maker vouches that the sequences use no more literals than there are, and that
 * `size` is that of the content. Offsets are checked when they are used. */
typedef struct {
    uint32_t sequences, literals, size;
    uint32_t least_window; /* No block of zstd may be larger than its window, packed or not. */
    uint32_t recent[3], unused; /* The latest three offsets after it, the newest first */
} Part;

/* A sequence is some literals and then a match, which repeats the content from `offset` bytes before. */
INLINE uint64_t sequence_of(uint64_t literals, uint64_t match, uint64_t offset) { return literals | match << 17 | offset << 35; }
INLINE uint64_t literals_in(uint64_t sequence) { return sequence & 0x1ffff; }
INLINE uint64_t match_in(uint64_t sequence) { return sequence >> 17 & 0x3ffff; }
INLINE uint64_t offset_in(uint64_t sequence) { return sequence >> 35; }

/* zstd may use one of the latest three offsets again, or one less. Those from before a part aren't known yet,
 * so each has a stand-in that is far above any real offset, and far enough from the others. */
enum { MOST_OFFSET = 4 << 26 };
INLINE uint64_t stand_in(uint64_t age) { return MOST_OFFSET + ((age + 1) << 26); }

INLINE uint64_t *sequences_of(const Part *part) { return (uint64_t *)(part + 1); }
INLINE uint8_t *literals_of(const Part *part) { return (uint8_t *)(sequences_of(part) + part->sequences); }
INLINE int64_t bytes_of(const Part *part) { return sizeof(Part) + 8 * (part->sequences + part->literals / 8 + 1) + OVERSHOOT; }
enum { LARGEST_PART = sizeof(Part) + 8 * (MOST_SEQUENCES + 1) + PART_BYTES + OVERSHOOT };

/* Like the other loops, this takes the processor to be little-endian. */
INLINE uint64_t load(Bytes p) {
    uint64_t word;
    return memcpy(&word, p, 8), word;
}

/* The same near the end of the input, beyond which it gives zeros. */
INLINE uint64_t load_within(Bytes data, int64_t size, int64_t at) {
    if (!RARELY(size - at < 8)) return load(data + at);
    uint64_t word = 0;
    while (size > at) word = word << 8 | data[--size];
    return word;
}

INLINE uint64_t low_bits(uint64_t word, uint64_t count) { return word & ((1ull << count) - 1); }
INLINE int top_bit(uint32_t value) { return 31 - __builtin_clz(value); }
