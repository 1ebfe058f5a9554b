/* The four loops that carry a value from cell to cell, so that no compiler vectorizes them, in AVX-512.
 *
 * Each stops wherever it likes, and leaves the state that its plain twin would have reached. So results
 * are the same on every processor, and ends and rare cases are handled once, by the twin. */
#ifdef __x86_64__
#pragma GCC target("avx512f,avx512bw,avx512dq,avx512vl,popcnt,bmi2")
#include <immintrin.h>

#include "matrix.h"

typedef __m512i Vector; /* Its operators are signed, so sums that may wrap use V(add). */
#define V(operation) _mm512_##operation##_epi64
#define LOAD _mm512_loadu_si512
#define STORE _mm512_storeu_si512
#define ZERO _mm512_setzero_si512()
#define TEST _mm512_test_epi64_mask
#define BELOW _mm512_cmplt_epu64_mask
enum { LANES = 8 };

GENERIC Vector last_lane(Vector v) { return V(permutexvar)(V(set1)(LANES - 1), v); }

GENERIC Vector running_sums(Vector v) {
    v = V(add)(v, V(alignr)(v, ZERO, 7));
    v = V(add)(v, V(alignr)(v, ZERO, 6));
    return V(add)(v, V(alignr)(v, ZERO, 4));
}

/* Fields don't overlap, so a word is the sum of the pieces in it: the difference of two running sums. */
size_t put_vectors(Writer *w, const u64 *values, const u64 *widths, size_t count) {
    u64 sums[1 + BATCH + LANES];
    size_t words = 0, i = 0;
    Vector at = V(set1)(w->fill), sum = V(set1)(w->held);
    for (; i + LANES <= count; i += LANES) {
        Vector value = LOAD(values + i), width = LOAD(widths + i);
        Vector ends = running_sums(width), shift = (at + ends - width) & 63;
        Vector spilled = V(srlv)(value, 64 - shift), pieces = running_sums(V(add)(V(sllv)(value, shift), spilled));
        __mmask8 full = TEST(shift + width, V(set1)(64));
        STORE(sums + 1 + words, V(maskz_compress)(full, V(add)(sum, V(sub)(pieces, spilled))));
        words += __builtin_popcount(full), at += last_lane(ends), sum = V(add)(sum, last_lane(pieces));
    }
    sums[0] = 0;
    for (size_t j = 0; j < words; j += LANES)
        V(mask_storeu)(w->at + 8 * j, _bzhi_u32(255, least(words - j, LANES)), V(sub)(LOAD(sums + j + 1), LOAD(sums + j)));
    *w = (Writer){w->at + 8 * words, (u64)sum[0] - sums[words], at[0] & 63};
    return i;
}

/* Eight fields lie within the 64 bytes that start with the first. */
size_t get_vectors(Reader *r, u64 *values, const uint8_t *widths, size_t count) {
    size_t i = 0, at = r->at, size = r->size;
    for (const uint8_t *stream = r->bits; i + LANES <= count && at / 8 + 64 <= size; i += LANES) {
        __m128i bytes = _mm_loadl_epi64((const __m128i *)(widths + i));
        Vector width = _mm512_cvtepu8_epi64(bytes), bits = LOAD(stream + at / 8);
        Vector start = running_sums(width) - width + (long long)(at % 8), word = V(srli)(start, 6), shift = start & 63;
        Vector low = V(srlv)(V(permutexvar)(word, bits), shift), high = V(permutexvar)(word + 1, bits);
        STORE(values + i, (low | V(sllv)(high, 64 - shift)) & ~V(sllv)(V(set1)(-1), width));
        at += _mm_cvtsi128_si64(_mm_sad_epu8(bytes, _mm_setzero_si128()));
    }
    r->at = at;
    return i;
}

/* One level of a bitonic merge. Of two lanes `distance` apart, the one in `upper` gets the larger key. */
GENERIC void exchange(Vector *keys, Vector *counts, int distance, __mmask8 upper) {
    Vector partner = V(setr)(0, 1, 2, 3, 4, 5, 6, 7) ^ distance, other = V(permutexvar)(partner, *keys);
    Vector sorted = _mm512_mask_max_epu64(_mm512_min_epu64(*keys, other), upper, *keys, other);
    *counts = V(mask_permutexvar)(*counts, _mm512_cmpneq_epu64_mask(sorted, *keys), partner, *counts);
    *keys = sorted;
}

/* A merge, and the cells of its last step. */
typedef struct {
    Merge merge;
    Vector keys, counts;
} Stepping;

GENERIC size_t safe_steps(Merge m) { return least(m.a.size - m.i, m.b.size - m.j) / LANES; }

/* Sort the lowest 8 of the next 8 cells of each run. Of two equal keys the second gets the sum and is kept,
 * so the first cell may overwrite the step before's last. Returns the lanes that overflowed. */
GENERIC __mmask8 step(Stepping *s) {
    Merge *m = &s->merge;
    Vector backwards = V(set)(0, 1, 2, 3, 4, 5, 6, 7);
    Vector x = LOAD(m->a.keys + m->i), y = V(permutexvar)(backwards, LOAD(m->b.keys + m->j)), keys = _mm512_min_epu64(x, y);
    __mmask8 from_b = BELOW(y, x);
    Vector counts = V(mask_permutexvar)(LOAD(m->a.counts + m->i), from_b, backwards, LOAD(m->b.counts + m->j));
    size_t taken = __builtin_popcount(from_b);
    m->i += LANES - taken, m->j += taken;
    exchange(&keys, &counts, 4, 0xf0), exchange(&keys, &counts, 2, 0xcc), exchange(&keys, &counts, 1, 0xaa);
    unsigned again = _mm512_cmpeq_epu64_mask(keys, V(alignr)(keys, s->keys, 7)), kept = 255 ^ again >> 1;
    Vector sums = V(mask_add)(counts, again, counts, V(alignr)(counts, s->counts, 7));
    m->n -= again & 1;
    STORE(m->out.keys + m->n, V(maskz_compress)(kept, keys)), STORE(m->out.counts + m->n, V(maskz_compress)(kept, sums));
    m->n += __builtin_popcount(kept), s->keys = keys, s->counts = counts;
    return BELOW(sums, counts);
}

GENERIC Stepping start(Merge m) { return (Stepping){m, V(set1)(safe_steps(m) ? ~least(*m.a.keys, *m.b.keys) : 0), ZERO}; }

GENERIC __mmask8 finish(Stepping *s, Merge *m) {
    __mmask8 overflowed = 0;
    while (safe_steps(s->merge)) overflowed |= step(s);
    *m = s->merge;
    /* Ties go to `a`. If the last step parted two equal keys, its cell goes back. */
    if (m->i && m->j < m->b.size && m->a.keys[m->i - 1] == m->b.keys[m->j]) m->i--, m->n--;
    return overflowed;
}

/* Two merges that haven't started. Returns whether a sum overflowed. */
bool add_vectors(Merge *low, Merge *high) {
    Stepping one = start(*low), other = start(*high);
    __mmask8 overflowed = 0;
    for (size_t steps; (steps = least(safe_steps(one.merge), safe_steps(other.merge)));)
        while (steps--) overflowed |= step(&one) | step(&other);
    return overflowed | finish(&one, low) | finish(&other, high);
}

/* Stops before a sum could overflow, and before the last cell. */
size_t fold_vectors(Run cells, u64 *ends, u64 *totals, size_t *rows, u64 *total) {
    size_t i = 0, n = 0;
    Vector sum = ZERO, end = V(setr)(1, 2, 3, 4, 5, 6, 7, 8), high = V(set1)(~(u64)UINT32_MAX);
    for (; i + LANES < cells.size; i += LANES, end += LANES) {
        Vector counts = LOAD(cells.counts + i), sums = running_sums(counts);
        if (RARELY(TEST(counts | sum, V(set1)(~(UINT64_MAX >> 5))))) break;
        __mmask8 last = TEST(LOAD(cells.keys + i) ^ LOAD(cells.keys + i + 1), high);
        STORE(ends + n, V(maskz_compress)(last, end)), STORE(totals + n, V(maskz_compress)(last, sum + sums));
        n += __builtin_popcount(last), sum += last_lane(sums);
    }
    *rows = n, *total = sum[0];
    return i;
}
#endif
