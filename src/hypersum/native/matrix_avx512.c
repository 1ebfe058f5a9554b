/* AVX-512 twins of the hottest loops, which no compiler vectorizes, since each cell depends on the one before.
 *
 * Each stops wherever it likes, and leaves the state that its plain twin would have reached. So results are the
 * same on every processor, and ends, rare cases and malformed blocks are handled once, by the plain loop. */
#ifdef __x86_64__
#pragma GCC target("avx512f,avx512bw,avx512cd,avx512dq,avx512vl,popcnt,bmi2")
#include <immintrin.h>

#include "matrix_codec.h"

typedef u64 Lanes __attribute__((vector_size(64)));
typedef Lanes Unaligned __attribute__((aligned(1), may_alias));
enum { LANES = 8 };
#define AT(address) (*(Unaligned *)(address))
#define ALL(value) ((Lanes){0} + (u64)(value))
#define LANE ((Lanes){0, 1, 2, 3, 4, 5, 6, 7})
#define MASK(comparison, a, b) _mm512_cmp##comparison##_epu64_mask((__m512i)(a), (__m512i)(b))

GENERIC Lanes choose(__mmask8 where, Lanes yes, Lanes no) {
    return (Lanes)_mm512_mask_mov_epi64((__m512i)no, where, (__m512i)yes);
}
GENERIC Lanes only(__mmask8 where, Lanes v) { return choose(where, v, ALL(0)); }
GENERIC Lanes squeeze(__mmask8 kept, Lanes v) { return (Lanes)_mm512_maskz_compress_epi64(kept, (__m512i)v); }
GENERIC Lanes lower(Lanes a, Lanes b) { return (Lanes)_mm512_min_epu64((__m512i)a, (__m512i)b); }
GENERIC Lanes higher(Lanes a, Lanes b) { return (Lanes)_mm512_max_epu64((__m512i)a, (__m512i)b); }
GENERIC Lanes leading_zeros(Lanes v) { return (Lanes)_mm512_lzcnt_epi64((__m512i)v); }
GENERIC Lanes from_bytes(const uint8_t *bytes) {
    return (Lanes)_mm512_cvtepu8_epi64(_mm_loadl_epi64((__m128i *)bytes));
}
GENERIC void to_bytes(uint8_t *bytes, Lanes v) { _mm_storel_epi64((__m128i *)bytes, _mm512_cvtepi64_epi8((__m512i)v)); }
GENERIC Lanes pick(Lanes v, Lanes which) { return __builtin_shuffle(v, which); }

/* Unlike the operators, these give 0 for a shift of 64 or more. */
GENERIC Lanes up(Lanes v, Lanes bits) { return (Lanes)_mm512_sllv_epi64((__m512i)v, (__m512i)bits); }
GENERIC Lanes down(Lanes v, Lanes bits) { return (Lanes)_mm512_srlv_epi64((__m512i)v, (__m512i)bits); }

/* What was `by` lanes earlier, in `v` or in the vector before it. */
#define EARLIER(before, v, by) (Lanes) _mm512_alignr_epi64((__m512i)(v), (__m512i)(before), LANES - (by))

GENERIC Lanes running_sums(Lanes v) {
    v += EARLIER(ALL(0), v, 1);
    v += EARLIER(ALL(0), v, 2);
    return v + EARLIER(ALL(0), v, 4);
}

/* Fields don't overlap, so a word is the sum of the pieces in it: the difference of two running sums. */
typedef struct {
    Lanes at, sum;
    u64 *end; /* Of the sums at each word's end so far. */
} Putting;

GENERIC Putting start_putting(const Writer *w, u64 *sums) {
    *sums = 0;
    return (Putting){ALL(w->fill), ALL(w->held), sums + 1};
}

GENERIC void put_lanes(Putting *p, Lanes values, Lanes widths) {
    Lanes ends = p->at + running_sums(widths), shifts = (ends - widths) % 64;
    Lanes spilled = down(values, 64 - shifts), sums = p->sum + running_sums(up(values, shifts) + spilled);
    __mmask8 full = MASK(ge, shifts + widths, ALL(64));
    AT(p->end) = squeeze(full, sums - spilled);
    *p = (Putting){pick(ends, ALL(7)), pick(sums, ALL(7)), p->end + __builtin_popcount(full)};
}

GENERIC void finish_putting(Putting p, const u64 *sums, Writer *w) {
    size_t words = p.end - sums - 1, fill = p.at[0] % 64;
    for (size_t i = 0; i < words; i += LANES)
        _mm512_mask_storeu_epi64(w->at + 8 * i, _bzhi_u32(255, least(words - i, LANES)),
                                 (__m512i)(AT(sums + i + 1) - AT(sums + i)));
    u64 held = p.sum[0] - sums[words];
    memcpy(w->at + 8 * words, &held, 8);
    *w = (Writer){w->at + 8 * words + fill / 8, held >> (fill & 56), fill % 8};
}

GENERIC size_t pack_keys(int words, const u64 *keys, size_t start, size_t size, const Lookback *back, uint8_t *tags,
                         Writer *w) {
    u64 sums[1 + BATCH + LANES];
    Putting p = start_putting(w, sums);
    Lanes kinds = {0, 1, 2, 3}, widths = only(14, 4 * kinds + 1),
          skipped = FIRST_REPEAT - 1 + kinds * ROW_LENGTHS - widths;
    Lanes before = (start + LANE) / words - 1;
    size_t i = 0;
    for (; i + LANES <= size; i += LANES, before += LANES / words) {
        Lanes word = AT(keys + start + i), above = AT(keys + start + i - words),
              distance = before - AT(back->cells + i);
        unsigned differs = MASK(neq, word, above),
                 flipped = (differs << 1 & 0xee) | (differs << 2 & 0xcc) | (differs << 3 & 0x88);
        Lanes change = words == 1 ? word - above : choose(flipped, word ^ above, word - above);
        Lanes kind = lower((66 - leading_zeros(distance)) / 4, ALL(3)); /* Right from 2 bits on. */
        kind = higher(kind, lower(distance, ALL(1)));
        Lanes repeat = (words == 1 ? (word >> 32) - (above >> 32) + 1 : ALL(1)) << pick(widths, kind) | distance;
        __mmask8 repeats = MASK(eq, (word ^ AT(back->words + i)) & copied(words), ALL(0)) & MASK(lt, repeat, change);
        Lanes value = choose(repeats, repeat, change), length = 64 - leading_zeros(value);
        to_bytes(tags + i, length + only(repeats, pick(skipped, kind)));
        put_lanes(&p, value ^ up(ALL(1), length - 1), words == 1 ? length - 1 : higher(length, ALL(1)) - 1);
    }
    finish_putting(p, sums, w);
    return i;
}

size_t pack_keys_512(int words, const u64 *keys, size_t start, size_t size, const Lookback *back, uint8_t *tags,
                     Writer *w) {
    return FOR_WIDTH(pack_keys, words, keys, start, size, back, tags, w);
}

/* Join each even field of two vectors with the next. */
GENERIC void join(Lanes *values, Lanes *widths) {
    Lanes first = __builtin_shuffle(widths[0], widths[1], 2 * LANE),
          second = __builtin_shuffle(widths[0], widths[1], 2 * LANE + 1);
    *values = __builtin_shuffle(values[0], values[1], 2 * LANE) | __builtin_shuffle(values[0], values[1], 2 * LANE + 1)
                                                                      << first;
    *widths = first + second;
}

/* Four small counts fit in a field. */
size_t pack_counts_512(const u64 *counts, size_t pairs, uint8_t *symbols, Writer *w) {
    u64 sums[1 + BLOCK_CELLS / 4 + LANES];
    Putting p = start_putting(w, sums);
    size_t i = 0;
    for (; i + 2 * LANES <= pairs; i += 2 * LANES) {
        const Unaligned *in = &AT(counts + 2 * i);
        if (MASK(ge, in[0] | in[1] | in[2] | in[3], ALL(1 << SMALL_COUNT_BITS))) break;
        Lanes values[2], widths[2];
        for (int half = 0; half < 2; half++, in += 2) {
            Lanes a = __builtin_shuffle(in[0], in[1], 2 * LANE), b = __builtin_shuffle(in[0], in[1], 2 * LANE + 1);
            Lanes a_width = 63 - leading_zeros(a), b_width = 63 - leading_zeros(b);
            to_bytes(symbols + i + half * LANES, a_width | b_width << 4);
            values[half] = (a ^ ALL(1) << a_width) | (b ^ ALL(1) << b_width) << a_width,
            widths[half] = a_width + b_width;
        }
        join(values, widths), put_lanes(&p, *values, *widths);
    }
    finish_putting(p, sums, w);
    return i;
}

GENERIC bool can_get(Reader r) { return r.at / 8 + 64 <= r.size; }

/* The 64 bytes from the next bit on. Past the end of its stream a reader gets zeros. */
GENERIC Lanes next_bytes(Reader r) {
    if (can_get(r)) return AT(r.bits + r.at / 8);
    size_t at = least(r.at / 8, r.size);
    return (Lanes)_mm512_maskz_loadu_epi8(_bzhi_u64(-1, r.size - at), r.bits + at);
}

/* Eight fields of up to 63 bits lie within the 64 bytes that start with the first. Each gets a leading 1. */
GENERIC Lanes get(Reader *r, Lanes widths) {
    Lanes bits = next_bytes(*r), ends = running_sums(widths), starts = ends - widths + r->at % 8,
          lead = ALL(1) << widths;
    Lanes values = pick(bits, starts / 64) >> starts % 64 | up(pick(bits, starts / 64 + 1), 64 - starts % 64);
    r->at += ends[7];
    return (values & (lead - 1)) | lead;
}

/* Each word becomes (above & kept) + change + *copy, which leaves the one pass that is in order little to wait for. */
GENERIC size_t unpack_keys(int words, const uint8_t *tags, Reader *reader, Run out) {
    /* By (tag + 1) / ROW_LENGTHS, which is 2 more than a repeat's kind. */
    Lanes kinds = LANE - 2, shifts = only(0x38, 4 * kinds + 1),
          skipped = 1 + only(0x3c, FIRST_REPEAT - 1 + kinds * ROW_LENGTHS - shifts);
    u64 changes[BATCH], kept[BATCH], copies[BATCH], nothing = 0, *keys = out.keys + words,
                                                    *end = out.keys + out.size * words;
    for (size_t size = BATCH; size == BATCH; keys += size, tags += size) {
        Reader r = *reader;
        Lanes before = (keys - out.keys + LANE) / words - 1;
        for (size = 0; size < BATCH && end - keys >= (ptrdiff_t)size + LANES && can_get(r);
             size += LANES, before += LANES / words) {
            Lanes tag = from_bytes(tags + size),
                  kind = (Lanes)_mm512_mul_epu32((__m512i)(tag + 1), (__m512i)ALL(1986)) >> 16;
            __mmask8 any = MASK(neq, tag, ALL(0)), repeats = MASK(ge, kind, ALL(2)), copying = MASK(ge, kind, ALL(3));
            Lanes shift = pick(shifts, kind), value = only(any, get(&r, only(any, tag - pick(skipped, kind)) % 64));
            Lanes step = value >> shift, distance = value ^ step << shift;
            if (RARELY(MASK(gt, distance, before) | MASK(ge, kind, ALL(2 + KINDS))))
                return (keys - out.keys) / words - 1;
            AT(changes + size) = choose(repeats, words == 1 ? (step - 1) << 32 : ALL(0), value);
            AT(kept + size) = ~only(copying, ALL(copied(words)));
            AT(copies + size) = choose(copying, (uintptr_t)out.keys + 8 * ((before - distance) * words + LANE % words),
                                       ALL((uintptr_t)&nothing));
        }
        u64 key[4];
        memcpy(key, keys - words, 8 * words);
#pragma GCC unroll 4
        for (size_t i = 0; i < size; i += words) {
            u64 differs = 0;
#pragma GCC unroll 4
            for (int k = 0; k < words; k++) {
                u64 above = key[k] & kept[i + k], change = changes[i + k] + (*(u64 *)copies[i + k] & copied(words));
                __asm__("" : "+r"(change)); /* Or the compiler puts both additions in the chain. */
                u64 word = above + change - (2 * (above & change) & differs);
                differs |= -(u64)(word != key[k]), keys[i + k] = key[k] = word;
            }
        }
        bool rising = true;
        for (size_t i = 0; i < size; i += LANES) {
            unsigned larger = MASK(gt, AT(keys + i), AT(keys + i - words)),
                     unequal = MASK(neq, AT(keys + i), AT(keys + i - words));
            unsigned first = larger & ~(unequal - 0x11); /* Of each wide key's words, the first that differs. */
            rising &= words == 1 ? larger == 255 : (first & 0x0f) && (first & 0xf0);
        }
        if (!rising) break;
        *reader = r;
    }
    return (keys - out.keys) / words - 1;
}

size_t unpack_keys_512(int words, const uint8_t *tags, Reader *r, Run out) {
    return words == 1 ? unpack_keys(1, tags, r, out) : unpack_keys(4, tags, r, out);
}

size_t unpack_counts_512(const uint8_t *symbols, size_t pairs, Reader *reader, u64 *counts) {
    Reader r = *reader;
    size_t i = 0;
    for (; i + LANES <= pairs; i += LANES) {
        Lanes symbol = from_bytes(symbols + i), a_width = symbol % 16;
        if (MASK(eq, symbol, ALL(LARGE_COUNTS))) break;
        Lanes both = get(&r, a_width + symbol / 16), b = both >> a_width, a = both ^ (b ^ 1) << a_width;
        AT(counts + 2 * i) = __builtin_shuffle(a, b, LANE / 2 + LANE % 2 * 8);
        AT(counts + 2 * i + LANES) = __builtin_shuffle(a, b, LANE / 2 + LANE % 2 * 8 + 4);
    }
    *reader = r;
    return i;
}

/* One of the 16 values that start at `values`. */
GENERIC Lanes look_up(const u64 *values, Lanes slots) {
    return __builtin_shuffle(AT(values), AT(values + LANES), slots);
}

size_t pack_strip_512(const u64 *values, const u64 *changes, size_t size, const Common *shared, uint8_t *symbols,
                      Writer *w) {
    u64 sums[1 + BLOCK_CELLS + LANES];
    const Common common = *shared;
    Putting p = start_putting(w, sums);
    size_t i = 0;
    for (; i + LANES <= size; i += LANES) {
        Lanes value = AT(values + i), hash = (Lanes)_mm512_mul_epu32((__m512i)(value ^ value >> 32), (__m512i)ALL(SLOT_FACTOR));
        Lanes first = hash >> 28 & 15, second = 16 | (hash >> 24 & 15);
        __mmask8 in_first = MASK(eq, look_up(common.values, first), value);
        __mmask8 known = (in_first | MASK(eq, look_up(common.values + 16, second), value)) & MASK(neq, value, ALL(0));
        Lanes change = choose(known, ALL(0), AT(changes + i)), length = 64 - leading_zeros(change);
        to_bytes(symbols + i, choose(known, FIRST_COMMON + choose(in_first, first, second), length));
        put_lanes(&p, change ^ up(ALL(1), length - 1), higher(length, ALL(1)) - 1);
    }
    finish_putting(p, sums, w);
    return i;
}

size_t unpack_strip_512(const uint8_t *symbols, size_t size, const Common *shared, Reader *reader, u64 *values) {
    const Common common = *shared;
    Reader r = *reader;
    size_t i = 0;
    for (; i + LANES <= size; i += LANES) {
        Lanes symbol = from_bytes(symbols + i), slot = symbol - FIRST_COMMON;
        if (RARELY(MASK(ge, symbol, ALL(FIRST_COMMON + COMMON_VALUES)))) break;
        __mmask8 changed = MASK(lt, symbol - 1, ALL(FIRST_COMMON - 1));
        Lanes known = choose(MASK(lt, slot, ALL(16)), look_up(common.values, slot), look_up(common.values + 16, slot));
        AT(values + i) = choose(changed, get(&r, only(changed, symbol - 1)), only(MASK(neq, symbol, ALL(0)), known));
    }
    *reader = r;
    return i;
}

/* One level of a bitonic merge. Of two lanes `distance` apart, the one in `upper` gets the larger key. */
GENERIC void exchange(Lanes *keys, Lanes *counts, u64 distance, __mmask8 upper) {
    Lanes other = pick(*keys, LANE ^ distance), sorted = choose(upper, higher(*keys, other), lower(*keys, other));
    *counts = choose(MASK(neq, sorted, *keys), pick(*counts, LANE ^ distance), *counts), *keys = sorted;
}

/* Each step sorts the lowest 8 of the next 8 cells of each run. Of two equal keys the second gets the sum and is
 * kept, so a step's first cell may overwrite the last one written. Returns whether a sum overflowed. */
bool add_512(Merge *merge) {
    Run a = merge->a, b = merge->b, out = merge->out;
    if (a.size < LANES || b.size < LANES) return false;
    size_t i = 0, j = 0, n = 0;
    __mmask8 overflowed = 0;
    Lanes old_keys = ALL(~least(*a.keys, *b.keys)), old_counts = ALL(0);
    while (i + LANES <= a.size && j + LANES <= b.size) {
        Lanes x = AT(a.keys + i), y = pick(AT(b.keys + j), 7 - LANE), keys = lower(x, y);
        __mmask8 from_b = MASK(lt, y, x);
        Lanes counts = choose(from_b, pick(AT(b.counts + j), 7 - LANE), AT(a.counts + i));
        i += LANES - __builtin_popcount(from_b), j += __builtin_popcount(from_b);
        exchange(&keys, &counts, 4, 0xf0), exchange(&keys, &counts, 2, 0xcc), exchange(&keys, &counts, 1, 0xaa);
        unsigned again = MASK(eq, keys, EARLIER(old_keys, keys, 1)), kept = 255 ^ again >> 1;
        Lanes sums = counts + only(again, EARLIER(old_counts, counts, 1));
        overflowed |= MASK(lt, sums, counts), n -= again & 1, old_keys = keys, old_counts = counts;
        AT(out.keys + n) = squeeze(kept, keys), AT(out.counts + n) = squeeze(kept, sums);
        n += __builtin_popcount(kept);
    }
    /* Ties go to `a`. If the last step parted two equal keys, its cell goes back. */
    bool parted = i && j < b.size && a.keys[i - 1] == b.keys[j];
    merge->i = i - parted, merge->j = j, merge->n = n - parted;
    return overflowed;
}

typedef struct {
    Lanes high, low, ref;
} Rows;

GENERIC __mmask8 is_below(Rows a, Rows b) {
    __mmask8 lower_low = MASK(lt, a.low, b.low);
    return _mm512_mask_cmple_epu64_mask(lower_low, (__m512i)a.high, (__m512i)b.high) | MASK(lt, a.high, b.high);
}

GENERIC Rows picked(Rows rows, Lanes which) {
    return (Rows){pick(rows.high, which), pick(rows.low, which), pick(rows.ref, which)};
}

GENERIC Rows chosen(__mmask8 where, Rows yes, Rows no) {
    return (Rows){choose(where, yes.high, no.high), choose(where, yes.low, no.low), choose(where, yes.ref, no.ref)};
}

/* As `exchange`, for any lane whose number differs in the bits of `flipped`. */
GENERIC Rows exchanged(Rows rows, unsigned flipped, __mmask8 upper) {
    Rows other = picked(rows, LANE ^ flipped);
    __mmask8 swaps = is_below(other, rows) & ~upper;
    return chosen(swaps | (flipped & (flipped - 1) ? is_below(rows, other) & upper : swaps << flipped), other, rows);
}

GENERIC void put_rows(Rows rows, Order out, size_t at, size_t size) {
#define PUT_SOME(words) _mm512_mask_storeu_epi64(out.words + at, _bzhi_u32(255, size), (__m512i)rows.words)
    PUT_SOME(high), PUT_SOME(low), PUT_SOME(ref);
}

/* The 8 rows from `at` on. Those past the end have the highest key there is. */
GENERIC Rows rows_at(Order order, size_t at) {
    if (!RARELY(at + LANES > order.size)) return (Rows){AT(order.high + at), AT(order.low + at), AT(order.ref + at)};
    __mmask8 real = _bzhi_u32(255, order.size - at);
#define REST(words) (Lanes) _mm512_mask_loadu_epi64((__m512i)ALL(-1), real, (words) + at)
    return (Rows){REST(order.high), REST(order.low), REST(order.ref)};
}

/* Take the lowest 8 rows of two runs, in order. */
GENERIC Rows merge_step(Order a, size_t *i, Order b, size_t *j) {
    Rows x = rows_at(a, *i), y = picked(rows_at(b, *j), 7 - LANE);
    __mmask8 from_b = is_below(y, x);
    *i += LANES - __builtin_popcount(from_b), *j += __builtin_popcount(from_b);
    return exchanged(exchanged(exchanged(chosen(from_b, y, x), 4, 0xf0), 2, 0xcc), 1, 0xaa);
}

/* Merge two runs without adding. No row may have the highest key there is. */
bool merge_512(Order a, Order b, Order out) {
    size_t i = 0, j = 0, n = 0, size = a.size + b.size;
    for (; n + LANES <= size; n += LANES) {
        Rows rows = merge_step(a, &i, b, &j);
        AT(out.high + n) = rows.high, AT(out.low + n) = rows.low, AT(out.ref + n) = rows.ref;
    }
    if (n < size) put_rows(merge_step(a, &i, b, &j), out, n, size - n);
    return true;
}

/* Sort up to 8 rows, unless one has the highest key there is. */
bool sort_few_512(Order order, Order out) {
    Rows rows = rows_at(order, 0);
    if (MASK(eq, rows.high & rows.low, ALL(-1)) & _bzhi_u32(255, order.size)) return false;
    rows = exchanged(rows, 1, 0xaa);
    if (order.size > 2) rows = exchanged(exchanged(rows, 3, 0xcc), 1, 0xaa);
    if (order.size > 4) rows = exchanged(exchanged(exchanged(rows, 7, 0xf0), 2, 0xcc), 1, 0xaa);
    put_rows(rows, out, 0, order.size);
    return true;
}

/* Stops before a sum could overflow, and before the last cell. */
size_t fold_512(Run cells, u64 *ends, u64 *totals, size_t *rows, u64 *total) {
    size_t i = 0, n = 0;
    Lanes sum = ALL(0), end = LANE + 1;
    for (; i + LANES < cells.size; i += LANES, end += LANES) {
        Lanes counts = AT(cells.counts + i), sums = sum + running_sums(counts);
        if (RARELY(MASK(gt, counts | sum, ALL(UINT64_MAX / 16)))) break;
        __mmask8 last = MASK(gt, AT(cells.keys + i) ^ AT(cells.keys + i + 1), ALL(UINT32_MAX));
        AT(ends + n) = squeeze(last, end), AT(totals + n) = squeeze(last, sums);
        n += __builtin_popcount(last), sum = pick(sums, ALL(7));
    }
    *rows = n, *total = sum[0];
    return i;
}
#endif
