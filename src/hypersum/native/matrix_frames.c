/* A strip's symbols as a zstd frame that has only Huffman-coded literals (RFC 8878, sections 3.1.1.3.1 and 4.2).
 *
 * The library can't be told to seek no matches, and that search takes most of its time. Any zstd decoder reads these. */
#include "matrix_codec.h"

enum { SYMBOLS = FIRST_COMMON + COMMON_VALUES, LONGEST = 11, STREAMS = 4, LEAST_SYMBOLS = 256 };
enum { FRAME_HEAD = 7, BLOCK_HEAD = 3, LITERALS_HEAD = 4, JUMPS = 6 };
enum { RUN_BLOCK = 1, CODED_BLOCK = 2, FOUR_STREAMS = 2 | 2 << 2 };

/* Give each of two or more symbols the length of its Huffman code, as if none were rarer than `floor`.
 * `ranked` has each one's count above its number, in rising order. Returns the longest. */
static int find_lengths(const uint32_t *ranked, int kinds, uint32_t floor, uint8_t *lengths) {
    uint32_t weights[2 * SYMBOLS];
    uint8_t parents[2 * SYMBOLS], depths[2 * SYMBOLS];
    for (int i = 0; i < kinds; i++) weights[i] = ranked[i] >> 8 > floor ? ranked[i] >> 8 : floor;
    for (int leaf = 0, inner = kinds, made = kinds; made < 2 * kinds - 1; made++) {
        weights[made] = 0;
        for (int side = 0; side < 2; side++) {
            int least = leaf < kinds && (inner == made || weights[leaf] <= weights[inner]) ? leaf++ : inner++;
            weights[made] += weights[least], parents[least] = made;
        }
    }
    depths[2 * kinds - 2] = 0;
    for (int i = 2 * kinds - 3; i >= 0; i--) depths[i] = depths[parents[i]] + 1;
    for (int i = 0; i < kinds; i++) lengths[ranked[i] & 255] = depths[i];
    return depths[0];
}

/* A decoder reads a stream from its end, which a set bit marks. A code has its bits above its length. */
GENERIC uint8_t *write_stream(const uint8_t *symbols, size_t size, const uint32_t *codes, uint8_t *out) {
    enum { TOGETHER = 56 / LONGEST };
    Writer w = {out};
    for (; size % TOGETHER; size--) put_short(&w, codes[symbols[size - 1]] >> 8, codes[symbols[size - 1]] & 255);
    for (; size; size -= TOGETHER) {
        u64 bits = 0, width = 0;
#pragma GCC unroll 5
        for (int k = TOGETHER; k; k--) {
            u64 code = codes[symbols[size - k]];
            bits = bits << (code & 63) | code >> 8, width += code;
        }
        put_short(&w, bits, width & 255);
    }
    put_short(&w, 1, 1);
    return w.at + (w.fill > 0);
}

GENERIC void write_heads(uint8_t *out, size_t size, int kind, size_t block_size) {
    const uint32_t block = 1 | kind << 1 | block_size << 3;
    memcpy(out, "\x28\xb5\x2f\xfd\x60", 5), memcpy(out + 5, &(uint16_t){size - LEAST_SYMBOLS}, 2);
    memcpy(out + FRAME_HEAD, &block, BLOCK_HEAD);
}

/* Write a frame of fewer than `size` bytes, and return how many. Returns 0 for symbols that are left to the library:
 * those that are few, that hardly shrink, or that come in such runs that its matches would pay. */
CLONED size_t huffman_frame(const uint8_t *symbols, size_t size, uint8_t *out) {
    if (size < LEAST_SYMBOLS) return 0;
    uint16_t changes = 0;
    for (size_t i = 1; i < size; i++) changes += symbols[i] != symbols[i - 1];
    if (!changes) return write_heads(out, size, RUN_BLOCK, size), out[FRAME_HEAD + BLOCK_HEAD] = *symbols, FRAME_HEAD + BLOCK_HEAD + 1;
    if (changes < size / 8) return 0;

    uint32_t counts[8][SYMBOLS] = {0}, ranked[SYMBOLS]; /* With one table, equal symbols would wait for each other. */
    size_t i = 0;
    for (; i + 8 <= size; i += 8)
#pragma GCC unroll 8
        for (int k = 0; k < 8; k++) counts[k][symbols[i + k]]++;
    for (; i < size; i++) counts[0][symbols[i]]++;
    for (int k = 1; k < 8; k++)
        for (int symbol = 0; symbol < SYMBOLS; symbol++) counts[0][symbol] += counts[k][symbol];
    u64 unlike_pairs = size * size;
    int kinds = 0, highest = 0;
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
        const uint32_t count = counts[0][symbol], own = count << 8 | symbol;
        if (!count) continue;
        int at = kinds++;
        for (; at && ranked[at - 1] > own; at--) ranked[at] = ranked[at - 1];
        ranked[at] = own, highest = symbol, unlike_pairs -= count * count;
    }
    if (3 * changes * size < 2 * unlike_pairs) return 0; /* Under two thirds of the changes that chance would give */

    uint8_t lengths[SYMBOLS + 1] = {0};
    int longest;
    for (uint32_t floor = size >> LONGEST; (longest = find_lengths(ranked, kinds, floor, lengths)) > LONGEST;) floor += floor + 1;
    uint32_t places[LONGEST + 2] = {0}, codes[SYMBOLS]; /* The longest codes come first. */
    size_t bits = 0;
    for (int symbol = 0; symbol <= highest; symbol++)
        if (lengths[symbol]) places[lengths[symbol] - 1] += 1 << (longest - lengths[symbol]), bits += lengths[symbol] * counts[0][symbol];
    for (int length = longest - 1; length > 0; length--) places[length] += places[length + 1];
    uint8_t *const literals = out + FRAME_HEAD + BLOCK_HEAD, *at = literals + LITERALS_HEAD;
    if (at - out + 1 + (highest + 1) / 2 + JUMPS + bits / 8 + 2 * STREAMS + 8 >= size) return 0;

    *at++ = 127 + highest; /* The last symbol's weight follows from the others'. */
    memset(at, 0, (highest + 1) / 2);
    for (int symbol = 0; symbol <= highest; symbol++) {
        const int length = lengths[symbol];
        if (!length) continue;
        codes[symbol] = places[length] >> (longest - length) << 8 | length, places[length] += 1 << (longest - length);
        if (symbol < highest) at[symbol / 2] |= (longest + 1 - length) << (symbol % 2 ? 0 : 4);
    }
    uint8_t *const jumps = at + (highest + 1) / 2;
    at = jumps + JUMPS;
    for (size_t k = 0, share = (size + STREAMS - 1) / STREAMS; k < STREAMS; k++) {
        uint8_t *const start = at;
        at = write_stream(symbols + k * share, least(share, size - k * share), codes, start);
        if (k + 1 < STREAMS) memcpy(jumps + 2 * k, &(uint16_t){at - start}, 2);
    }
    memcpy(literals, &(uint32_t){FOUR_STREAMS | size << 4 | (at - literals - LITERALS_HEAD) << 18}, LITERALS_HEAD);
    *at++ = 0; /* It has no sequences. */
    write_heads(out, size, CODED_BLOCK, at - literals);
    return at - out;
}
