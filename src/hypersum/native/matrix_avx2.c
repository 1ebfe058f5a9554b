/* AVX2 twins of the loops that gain most from it. They keep the same rules as those of matrix_avx512.c. */
#ifdef __x86_64__
#pragma GCC target("avx2,bmi,bmi2")
#include <immintrin.h>

#include "matrix_codec.h"

typedef u64 Lanes __attribute__((vector_size(32)));
typedef int64_t Signed __attribute__((vector_size(32)));
typedef uint32_t Halves __attribute__((vector_size(32)));
typedef Lanes Unaligned __attribute__((aligned(1), may_alias));
enum { LANES = 4 };
#define AT(address) (*(Unaligned *)(address))
#define ALL(value) ((Lanes){0} + (u64)(value))
#define LANE ((Lanes){0, 1, 2, 3})

GENERIC Lanes choose(Signed where, Lanes yes, Lanes no) {
    return (Lanes)_mm256_blendv_epi8((__m256i)no, (__m256i)yes, (__m256i)where);
}

/* Of values below 2^16: a - b, or 0 if that is negative. */
GENERIC Lanes excess(Lanes a, u64 b) { return (Lanes)_mm256_subs_epu16((__m256i)a, (__m256i)ALL(b)); }

GENERIC void to_bytes(uint8_t *bytes, Lanes v) {
    __m256i low = _mm256_permutevar8x32_epi32((__m256i)v, (__m256i)(Halves){0, 2, 4, 6});
    _mm_storeu_si32(bytes, _mm_shuffle_epi8(_mm256_castsi256_si128(low), _mm_set1_epi32(0x0c080400)));
}

/* A double's exponent is the bit length. Up to 52 bits become one exactly, by way of 2^52. */
GENERIC Lanes bit_lengths(Lanes v) {
    Lanes dropped = 12 & ~(Lanes)(v >> 52 == 0);
    return excess((Lanes)((__m256d)(v >> dropped | 0x433ull << 52) - 0x1p52) >> 52, 1022) + dropped;
}

GENERIC size_t pack_keys(int words, const u64 *keys, size_t start, size_t size, const Lookback *back, uint8_t *tags,
                         Writer *writer) {
    u64 values[BATCH], widths[BATCH];
    Lanes before = (start + LANE) / words - 1;
    size -= size % LANES;
    for (size_t i = 0; i < size; i += LANES, before += LANES / words) {
        Lanes word = AT(keys + start + i), above = AT(keys + start + i - words), change = word - above;
        if (words > 1) { /* The lanes are one key. */
            u64 first = __builtin_ctz(~_mm256_movemask_pd((__m256d)(word == above)));
            change = choose((Signed)LANE > (int64_t)first, word ^ above, change);
        }
        Signed distance = (Signed)(before - AT(back->cells + i));
        Lanes kind = (Lanes)(0 - (distance > 0) - (distance >= 1 << 5) - (distance >= 1 << 9));
        Lanes shift = 4 * kind - (Lanes)(distance > 0), skipped = FIRST_REPEAT - 1 + kind * ROW_LENGTHS - shift;
        Lanes repeat = (words == 1 ? (word >> 32) - (above >> 32) + 1 : ALL(1)) << shift | (Lanes)distance;
        Signed repeats = (((word ^ AT(back->words + i)) & copied(words)) == 0) & (repeat < change);
        Lanes value = choose(repeats, repeat, change), length = bit_lengths(value), width = excess(length, 1);
        to_bytes(tags + i, length + (skipped & (Lanes)repeats));
        AT(values + i) = value & ~(ALL(1) << width), AT(widths + i) = width;
    }
    Writer w = *writer;
#pragma GCC unroll 4
    for (size_t i = 0; i < size; i++) put(words, &w, values[i], widths[i]);
    *writer = w;
    return size;
}

size_t pack_keys_256(int words, const u64 *keys, size_t start, size_t size, const Lookback *back, uint8_t *tags,
                     Writer *w) {
    return FOR_WIDTH(pack_keys, words, keys, start, size, back, tags, w);
}

/* A lane holds a pair, and two pairs fit in a field. */
size_t pack_counts_256(const u64 *counts, size_t pairs, uint8_t *symbols, Writer *writer) {
    Writer w = *writer;
    size_t i = 0;
    for (; i + LANES <= pairs; i += LANES) {
        Lanes low = AT(counts + 2 * i), high = AT(counts + 2 * i + LANES);
        if (!_mm256_testz_si256((__m256i)(low | high), (__m256i)ALL(UINT64_MAX << SMALL_COUNT_BITS))) break;
        __m256i both = _mm256_permute4x64_epi64(_mm256_packus_epi32((__m256i)low, (__m256i)high), 0xd8);
        Halves width = (((Halves)_mm256_cvtepi32_ps(both) >> 23) - 127) % 16;
        Lanes rest = (Lanes)((Halves)both & ((1 << width) - 1));
        Lanes a_width = (Lanes)width & UINT32_MAX, b_width = (Lanes)width >> 32, bits = a_width + b_width;
        Lanes pair = (rest & UINT32_MAX) | rest >> 32 << a_width;
        to_bytes(symbols + i, a_width | b_width << 4);
        pair |= __builtin_shuffle(pair, LANE ^ 1) << bits, bits += __builtin_shuffle(bits, LANE ^ 1);
        put_short(&w, pair[0], bits[0]), put_short(&w, pair[2], bits[2]);
    }
    *writer = w;
    return i;
}

/* Four pairs lie within the 16 bytes that start with the first. */
size_t unpack_counts_256(const uint8_t *symbols, size_t pairs, Reader *reader, u64 *counts) {
    const uint32_t each_byte = 0x01010101;
    const Halves half = {0, 1, 2, 3, 4, 5, 6, 7};
    Reader r = *reader;
    size_t i = 0;
    for (uint32_t four; i + LANES <= pairs && r.at / 8 + 16 <= r.size; i += LANES) {
        memcpy(&four, symbols + i, 4);
        uint32_t a = four & 15 * each_byte, b = four >> 4 & 15 * each_byte, ends = (a + b) * each_byte;
        if (((a + each_byte) | (b + each_byte)) & 16 * each_byte) break; /* A width of 15, as in LARGE_COUNTS. */
        uint32_t pair_starts = (ends << 8) + r.at % 8 * each_byte;
        Halves width = ((Halves){0} + four) >> 4 * half & 15, lead = 1 << width;
        Halves starts = (((Halves){0} + pair_starts) >> half / 2 * 8 & 255) + (Halves)((Lanes)width << 32);
        __m256i bits = _mm256_broadcastsi128_si256(_mm_loadu_si128((__m128i *)(r.bits + r.at / 8)));
        Halves near = (Halves)_mm256_shuffle_epi8(bits, (__m256i)(starts / 8 * each_byte + 0x03020100));
        __m256i found = (__m256i)((near >> starts % 8 & (lead - 1)) | lead);
        AT(counts + 2 * i) = (Lanes)_mm256_cvtepu32_epi64(_mm256_castsi256_si128(found));
        AT(counts + 2 * i + LANES) = (Lanes)_mm256_cvtepu32_epi64(_mm256_extracti128_si256(found, 1));
        r.at += ends >> 24;
    }
    *reader = r;
    return i;
}

/* Eight words as their low and their high halves, in the order 0, 1, 4, 5, 2, 3, 6, 7. */
typedef struct {
    Halves low, high;
} Parted;

GENERIC Parted parted(const u64 *words) {
    __m256 a = (__m256)AT(words), b = (__m256)AT(words + LANES);
    return (Parted){(Halves)_mm256_shuffle_ps(a, b, 0x88), (Halves)_mm256_shuffle_ps(a, b, 0xdd)};
}

/* Without the bit below its leading one, a number can't round up to the next power of two. */
GENERIC Halves half_lengths(Halves v) {
    Halves exponent = (Halves)_mm256_cvtepi32_ps((__m256i)(v & ~(v >> 1))) >> 23; /* From 2^31 on it has a sign too. */
    return (Halves)_mm256_min_epu32(_mm256_subs_epu16((__m256i)exponent, _mm256_set1_epi32(126)), _mm256_set1_epi32(32));
}

/* The symbols of a stretch of rows come first. Then only the few rows that have bits are visited. */
size_t pack_strip_256(const u64 *values, const u64 *changes, size_t size, const Common *common, uint8_t *symbols,
                      Writer *writer) {
    enum { STRETCH = 64 };
    Halves lows[4], highs[4];
    for (int slot = 0; slot < COMMON_VALUES; slot++)
        lows[slot / 8][slot % 8] = common->values[slot], highs[slot / 8][slot % 8] = common->values[slot] >> 32;
    Writer w = *writer;
    size_t i = 0;
    for (; i + STRETCH <= size; i += STRETCH) {
        u64 with_bits = 0;
        for (size_t k = 0; k < STRETCH; k += 2 * LANES) {
            Parted value = parted(values + i + k), change = parted(changes + i + k);
            Halves hash = (value.low ^ value.high) * SLOT_FACTOR, first = hash >> 28, second = hash >> 24 & 15;
#define IS_IN(at, slot)                                                 \
    (Halves)((__builtin_shuffle(lows[at], lows[at + 1], slot) == value.low) & \
             (__builtin_shuffle(highs[at], highs[at + 1], slot) == value.high))
            Halves in_first = IS_IN(0, first), known = (in_first | IS_IN(2, second)) & (Halves)((value.low | value.high) != 0);
            Halves is_short = (Halves)(change.high == 0);
            Halves length = half_lengths(change.high | (change.low & is_short)) + (32 & ~is_short);
            Halves slot = (Halves)choose((Signed)in_first, (Lanes)first, (Lanes)(16 + second));
            __m256i symbol = _mm256_permute4x64_epi64((__m256i)choose((Signed)known, (Lanes)(FIRST_COMMON + slot), (Lanes)length), 0xd8);
            __m128i shorts = _mm_packus_epi32(_mm256_castsi256_si128(symbol), _mm256_extracti128_si256(symbol, 1));
            _mm_storeu_si64(symbols + i + k, _mm_packus_epi16(shorts, shorts));
            with_bits |= (u64)_mm256_movemask_ps((__m256)((Halves)symbol - 2 < FIRST_COMMON - 2)) << k;
        }
        for (; with_bits; with_bits &= with_bits - 1) {
            u64 at = i + __builtin_ctzll(with_bits), width = symbols[at] - 1;
            put(1, &w, low_bits(changes[at], width), width);
        }
    }
    *writer = w;
    return i;
}
#endif
