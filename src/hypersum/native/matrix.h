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
#define FOR_WIDTH(loop, words, ...) ((words) == 1 ? loop(1, __VA_ARGS__) : loop(4, __VA_ARGS__))

/* Compiled for each level of x86-64, and chosen at load time. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define CLONED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define CLONED
#endif

#define RARELY(condition) __builtin_expect(!!(condition), 0)
#define GOLDEN 0x9E3779B97F4A7C15u

typedef uint64_t u64;

/* `size` keys of 1 or 4 words, the most significant first, and their counts. */
typedef struct {
    u64 *keys, *counts;
    size_t size;
} Run;

/* The three streams of a block. `bits` must be followed by 8 bytes that belong to its buffer. */
typedef struct {
    uint8_t *tags, *widths, *bits;
} Streams;

enum { BLOCK_CELLS = 8192 };
size_t pack_block(int words, Run cells, Streams out);
bool unpack_block(int words, Streams in, size_t bit_bytes, Run out);

GENERIC size_t least(size_t a, size_t b) { return a < b ? a : b; }

GENERIC bool less(int words, const u64 *a, const u64 *b) {
    bool below = false;
    for (int i = words - 1; i >= 0; i--) below = (a[i] < b[i]) | ((a[i] == b[i]) & below);
    return below;
}
