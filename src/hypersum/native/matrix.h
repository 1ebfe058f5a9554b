/* What the matrix loops share. None of them allocates, and none touches a Python object. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the tile codec assumes a little-endian machine"
#endif

/* A loop is written once, with the words in a key as its first parameter, and compiled for each. */
#define GENERIC static inline __attribute__((always_inline))
#define FOR_WIDTH(loop, words, ...)        \
    ((words) == 1   ? loop(1, __VA_ARGS__) \
     : (words) == 4 ? loop(4, __VA_ARGS__) \
     : (words) == 2 ? loop(2, __VA_ARGS__) \
                    : loop(5, __VA_ARGS__))
/* The same for a loop whose second parameter says whether the cells are the table's, which have more values. */
#define FOR_SHAPE(loop, words, more, ...)        \
    (!(more)        ? FOR_WIDTH(loop, words, false, __VA_ARGS__) \
     : (words) == 2 ? loop(2, true, __VA_ARGS__) \
                    : loop(5, true, __VA_ARGS__))
/* The words that hold a key's addresses. Any further one is its last word: see matrix/table.py. */
#define LINK_WORDS(words) ((words) < 4 ? 1 : 4)
#define MAX_WORDS 5

#include "cloned.h"

#define RARELY(condition) __builtin_expect(!!(condition), 0)
#define GOLDEN 0x9E3779B97F4A7C15u

typedef uint64_t u64;

/* `size` keys of 1, 2, 4 or 5 words, the most significant first, and their counts. */
typedef struct {
    u64 *keys, *counts;
    size_t size;
    u64 *more; /* In the table, MORE_VALUES for each key. Otherwise NULL. */
} Run;

/* Two runs being added: the first `i` cells of `a` and `j` of `b` have become the first `n` of `out`. */
typedef struct {
    Run a, b, out;
    size_t i, j, n;
} Merge;

/* Rows of the table with keys of two words, as they are sorted and merged. `ref` says where a row's values are. */
typedef struct {
    u64 *high, *low, *ref;
    size_t size;
} Order;

/* The three streams of a block. `bits` must be followed by 8 bytes that belong to its buffer. */
typedef struct {
    uint8_t *tags, *widths, *bits;
} Streams;

typedef struct {
    uint8_t *data;
    size_t size;
} Bytes;

enum { BLOCK_CELLS = 8192, TOP = 1000, MAX_INPUTS = 64, SLACK = 32, MORE_VALUES = 3, ROW_STREAMS = 8 };
enum { ROW_SLACK = 2048 }; /* What a block of the table takes at most, beside its rows. */
enum { OVERFLOWED = -1, TOTAL_OVERFLOWED = -2, MALFORMED = -3, MORE = -4 }; /* matrix.cells.Stop */

typedef struct {
    u64 value, turn, key[4]; /* A later turn loses a tie. */
} Ranked;

/* The `length` largest values, of `size` that have entered. Once it is full, it is a heap with the weakest first. */
typedef struct {
    u64 length, to_beat, size;
    Ranked entries[TOP];
} Top;

typedef struct {
    u64 packets, degree, key[4];
} Row;

/* matrix.cells.Hashing: which fingerprint a section has. Minutes are only in the table. */
enum { BY_SOURCE, BY_DESTINATION, TAP_MINUTES, DESTINATION_MINUTES };

/* matrix.summarize.OUTLINE. `first` is set when that row ends. The histogram and the rows' tops have neither row. */
typedef struct {
    u64 hashing, cells, packets, fingerprint, histogram[64];
    Row first, last;
    Top by_count, by_packets, by_degree;
} Outline;

/* `bits` are to be set in each key's last word, in which those of `clear` must all be 0. */
typedef struct {
    u64 bits, clear;
} Stamp;

/* A block of the table. `bits` are all but its symbols. A stream of symbols that is empty reads as zeros. */
typedef struct {
    Bytes bits, symbols[ROW_STREAMS];
    Stamp stamp;
    u64 column; /* If it is read as links: the value that they get, where 0 is the packets. */
    Bytes sieve; /* Unless it is empty, only the rows that pass it count: see matrix/sieve.py. */
} StoredRows;

/* A row passes if its last word has either value under its mask, and its hour and its tap are marked. */
typedef struct __attribute__((packed)) {
    struct { u64 mask, value; } patterns[2];
    u64 hours;
    uint8_t taps[]; /* At least one. The last stands for all further taps. */
} Sieve;

/* A block to read, and the big-endian keys that its index names. */
typedef struct {
    Streams streams;
    size_t cells, bit_bytes;
    const uint8_t *first, *last;
    StoredRows rows; /* In the table, in place of the streams. */
} Stored;

/* Blocks in key order. `left` is what hasn't been added of the one in `window`. */
typedef struct {
    const Stored *next, *end;
    Run window, left;
} Input;

typedef struct {
    Bytes lo, hi;
    Run sum, spare;
    Outline *summary;
} Summing;

/* matrix.block.PLAN: a block to write. A plan ends with one of no cells. */
typedef struct {
    u64 cells, size;
    uint8_t first[8 * MAX_WORDS], last[8 * MAX_WORDS];
} Planned;

typedef struct {
    Planned *plan;
    Bytes room;
} Packing;

#pragma GCC visibility push(hidden)
int64_t add_parts(int words, const Run *parts, size_t count, Run out, Run spare);
int64_t sort_ranked(int words, bool swapped, Run cells, const u64 *ranked, Run out, Run spare);
int64_t add_rows(const Run *parts, size_t count, Run out, Run spare);
int64_t sort_rows(bool swapped, Run rows, const u64 *ranked, Run out, Run spare);
size_t rank_words(const u64 *keys, size_t size, u64 *out);
size_t count_repeats(Run cells);
size_t number_columns(Run cells, u64 *columns, u64 *rows);
size_t fetch_rows(Run rows, Run out);
size_t locate(int words, const u64 *keys, size_t size, Bytes bound);
int64_t fold_keys(int words, Run cells, Stamp change, Run out);
int64_t sum_links(int words, Run cells, size_t stride, Run out);
u64 fingerprint(int words, int hashing, Run cells);
int64_t fold_rows(int words, Run cells, u64 *ends, u64 *totals);
void enter(int words, Top *top, const u64 *key, u64 value); /* The value must be above `to_beat`. */
bool outline(int words, Run cells, Outline *out);
size_t pack_block(int words, Run cells, Streams out);
bool unpack_block(int words, Streams in, size_t bit_bytes, Run out);
size_t pack_rows(int words, Run rows, uint8_t *out);
bool unpack_rows(int words, const StoredRows *block, Run out);
int64_t unpack_links(int words, const Stored *block, Run out);
int64_t pack_planned(int words, Run *cells, bool last, Packing *out, Outline *summary);
int64_t sum_blocks(int words, const Summing *job, Input *inputs, size_t count, Packing *out);

/* A vector loop takes what it can off the front of a plain loop's work, and that loop does the rest. */
extern int vector_bits; /* 0, 256 or 512. */
bool add_512(Merge *merge);
bool merge_512(Order a, Order b, Order out);
bool sort_few_512(Order rows, Order out);
size_t fold_512(Run cells, u64 *ends, u64 *totals, size_t *rows, u64 *total);
#pragma GCC visibility pop
#ifdef __x86_64__
#define HAS(feature) __builtin_cpu_supports(#feature)
#define WIDEST_VECTORS                                                        \
    (!(HAS(avx2) && HAS(bmi) && HAS(bmi2))                              ? 0   \
     : HAS(avx512bw) && HAS(avx512cd) && HAS(avx512dq) && HAS(avx512vl) ? 512 \
                                                                        : 256)
#define VECTORS(call) (vector_bits == 512 ? (call) : 0)
#define EITHER_VECTORS(loop, ...) (vector_bits == 256 ? loop##_256(__VA_ARGS__) : VECTORS(loop##_512(__VA_ARGS__)))
#else
#define WIDEST_VECTORS 0
#define VECTORS(call) 0
#define EITHER_VECTORS(loop, ...) 0
#endif

GENERIC size_t least(size_t a, size_t b) { return a < b ? a : b; }
GENERIC u64 top_bit(u64 value) { return 63 - __builtin_clzll(value | 1); }

GENERIC bool less(int words, const u64 *a, const u64 *b) {
    bool below = false;
    for (int i = words - 1; i >= 0; i--) below = (a[i] < b[i]) | ((a[i] == b[i]) & below);
    return below;
}

GENERIC bool rows_differ(int words, const u64 *a, const u64 *b) {
    return words == 1 ? (a[0] ^ b[0]) >> 32 : (a[0] ^ b[0]) | (a[1] ^ b[1]);
}

GENERIC Run slice(int words, Run run, size_t from, size_t to) {
    return (Run){run.keys + from * words, run.counts + from, to - from,
                 run.more ? run.more + from * MORE_VALUES : NULL};
}

GENERIC size_t copy(int words, Run from, Run to) {
    memmove(to.keys, from.keys, from.size * words * 8);
    memmove(to.counts, from.counts, from.size * 8);
    if (from.more && to.more) memmove(to.more, from.more, from.size * MORE_VALUES * 8);
    return from.size;
}

GENERIC size_t size_of(const Run *parts, size_t count) {
    size_t cells = 0;
    for (size_t i = 0; i < count; i++) cells += parts[i].size;
    return cells;
}

/* How many of two or more parts have half of their cells. */
GENERIC size_t half_of(const Run *parts, size_t count) {
    size_t cut = 1, cells = size_of(parts, count), below = parts[0].size;
    while (cut + 1 < count && 2 * below + parts[cut].size < cells) below += parts[cut++].size;
    return cut;
}

/* How many keys are below `key`. */
GENERIC size_t position(int words, const u64 *keys, size_t size, const u64 *key) {
    size_t lo = 0;
    while (lo < size) {
        size_t middle = (lo + size) / 2;
        if (less(words, keys + middle * words, key)) lo = middle + 1;
        else size = middle;
    }
    return lo;
}

GENERIC void write_key(int words, const u64 *key, uint8_t *out) {
    for (int k = 0; k < words; k++) memcpy(out + 8 * k, &(u64){__builtin_bswap64(key[k])}, 8);
}

/* Whether some cells start and end with the keys that a block's index names. */
GENERIC bool is_as_named(int words, Run cells, const Stored *block) {
    uint8_t first[8 * MAX_WORDS], last[8 * MAX_WORDS];
    write_key(words, cells.keys, first), write_key(words, cells.keys + words * (cells.size - 1), last);
    return !memcmp(first, block->first, 8 * words) && !memcmp(last, block->last, 8 * words);
}
