/* One block of cells to and from its three streams. docs/formats.md defines them. */
#include "matrix.h"

/* A tag below FIRST_REPEAT is the bit length of a word's change. Then come ROW_LENGTHS tags for
 * each width of distance, for a word that repeats the column of an earlier cell. */
enum { FIRST_REPEAT = 65, ROW_LENGTHS = 33, KINDS = 4, LARGE_COUNTS = 0xff, HASH_BITS = 13, BATCH = 256 };

GENERIC u64 distance_width(u64 kind) { return 4 * kind + (kind > 0); }

/* The bits of a word that a repeat copies: an IPv4 column, or half of an IPv6 address. */
GENERIC u64 copied(int words) { return words == 1 ? UINT32_MAX : UINT64_MAX; }
GENERIC u64 row_of(int words, u64 word) { return words == 1 ? word >> 32 : 0; }
GENERIC u64 top_bit(u64 value) { return 63 - __builtin_clzll(value | 1); }
GENERIC u64 low_bits(u64 value, u64 width) { return value & (((u64)1 << width) - 1); }

typedef struct {
    uint8_t *at;
    u64 held, fill;
} Writer;

GENERIC void put_short(Writer *w, u64 value, u64 width) {
    w->held |= low_bits(value, width) << w->fill;
    w->fill += width;
    memcpy(w->at, &w->held, 8);
    w->at += w->fill / 8;
    w->held >>= w->fill & 56;
    w->fill %= 8;
}

GENERIC void put(Writer *w, u64 value, u64 width) {
    if (RARELY(width > 56)) put_short(w, value, 32), value >>= 32, width -= 32;
    put_short(w, value, width);
}

/* Three passes over each batch, because the middle one does most of the work and vectorizes. */
GENERIC void pack_keys(int words, Run cells, uint8_t *restrict tags, Writer *w) {
    uint16_t seen_at[1 << HASH_BITS] = {0};
    u64 values[BATCH], earlier[BATCH], distances[BATCH], symbols[BATCH], *keys = cells.keys;
    for (int i = 0; i < words; i++) put(w, keys[i], 64);
    for (size_t start = words, end = cells.size * words; start < end; start += BATCH) {
        size_t size = end - start < BATCH ? end - start : BATCH;
        for (size_t i = 0, at = start; i < size; i++, at++) {
            uint16_t *seen = seen_at + (((keys[at] & copied(words)) + i % words) * GOLDEN >> (64 - HASH_BITS));
            earlier[i] = keys[*seen * words + i % words];
            distances[i] = at / words - 1 - *seen;
            *seen = at / words;
        }
        for (size_t i = 0; i < size; i += words) {
            bool differs = false;
            for (size_t k = i; k < i + words; k++) {
                u64 word = keys[start + k], before = keys[start + k - words];
                u64 change = differs ? word ^ before : word - before, distance = distances[k];
                u64 kind = (u64)(distance > 0) + (distance >= 1 << 5) + (distance >= 1 << 9);
                u64 repeat = (row_of(words, word) - row_of(words, before) + 1) << distance_width(kind) | distance;
                /* Two words of one cell can share a slot. The distance is then -1, which never wins. */
                u64 repeats = -(u64)((((word ^ earlier[k]) & copied(words)) == 0) & (repeat < change));
                u64 first_tag = (FIRST_REPEAT - 1 + kind * ROW_LENGTHS - distance_width(kind)) & repeats;
                values[k] = (repeat & repeats) | (change & ~repeats);
                symbols[k] = first_tag + top_bit(values[k]) + (values[k] != 0);
                differs |= change != 0;
            }
        }
        for (size_t i = 0; i < size; i++) *tags++ = symbols[i], put(w, values[i], top_bit(values[i]));
    }
}

CLONED size_t pack_block(int words, Run cells, Streams out) {
    Writer w = {out.bits, 0, 0};
    FOR_WIDTH(pack_keys, words, cells, out.tags, &w);
    for (size_t i = 0; i < cells.size; i += 2) {
        u64 a = cells.counts[i], b = cells.counts[i + (i + 1 < cells.size)], a_width = top_bit(a), b_width = top_bit(b);
        if (RARELY(a_width > 14 || b_width > 14)) {
            out.widths[i / 2] = LARGE_COUNTS;
            put(&w, a_width | b_width << 6, 12), put(&w, a, a_width), put(&w, b, b_width);
        } else {
            out.widths[i / 2] = a_width | b_width << 4;
            put_short(&w, low_bits(a, a_width) | b << a_width, a_width + b_width);
        }
    }
    return w.at - out.bits + (w.fill > 0);
}

typedef struct {
    const uint8_t *bits;
    size_t at, size;
} Reader;

/* Past the end of its stream a reader gets zeros, and the final check notices. */
GENERIC u64 get_short(Reader *r, u64 width) {
    u64 word = 0;
    if (!RARELY(r->at / 8 > r->size)) memcpy(&word, r->bits + r->at / 8, 8);
    word >>= r->at % 8;
    r->at += width;
    return low_bits(word, width);
}

GENERIC u64 get(Reader *r, u64 width) {
    if (!RARELY(width > 56)) return get_short(r, width);
    u64 low = get_short(r, 32);
    return low | get_short(r, width - 32) << 32;
}

typedef struct {
    u64 lead; /* Added to the stored bits. */
    int8_t repeats;
    uint8_t width, distance_width, row_shift;
} Meaning;

GENERIC bool unpack_keys(int words, const Meaning *meanings, const uint8_t *tags, Reader *r, Run out) {
    u64 key[4];
    for (int i = 0; i < words; i++) out.keys[i] = key[i] = get(r, 64);
    for (size_t cell = 1; cell < out.size; cell++) {
        bool differs = false;
        for (int i = 0; i < words; i++) {
            const Meaning *tag = meanings + *tags++;
            u64 value = get(r, tag->width) + tag->lead, repeats = tag->repeats, mask = repeats & copied(words);
            u64 from = (cell - 1 - low_bits(value, tag->distance_width)) & repeats;
            if (RARELY(from >= cell)) return false;
            u64 change = value >> tag->distance_width << tag->row_shift;
            u64 word = ((differs ? key[i] ^ change : key[i] + change) & ~mask) | (out.keys[from * words + i] & mask);
            if (RARELY(!differs && (i == words - 1 ? word <= key[i] : word < key[i]))) return false;
            differs |= word != key[i];
            out.keys[cell * words + i] = key[i] = word;
        }
    }
    return true;
}

CLONED bool unpack_block(int words, Streams in, size_t bit_bytes, Run out) {
    Meaning meanings[256] = {{0}};
    for (int width = 0; width < 64; width++) meanings[1 + width] = (Meaning){(u64)1 << width, 0, width, 0, 0};
    for (int i = 0; i < KINDS * ROW_LENGTHS; i++) {
        u64 row_width = i % ROW_LENGTHS, width = distance_width(i / ROW_LENGTHS);
        meanings[FIRST_REPEAT + i] = (Meaning){low_bits(-1, row_width) << width, -1, row_width + width, width, 32};
    }
    Reader r = {in.bits, 0, bit_bytes};
    if (!FOR_WIDTH(unpack_keys, words, meanings, in.tags, &r, out)) return false;
    for (size_t i = 0; i < out.size; i += 2) {
        u64 a_width = in.widths[i / 2] % 16, b_width = in.widths[i / 2] / 16, a, b;
        if (RARELY(in.widths[i / 2] == LARGE_COUNTS)) {
            a_width = get(&r, 6), b_width = get(&r, 6), a = get(&r, a_width), b = get(&r, b_width);
        } else {
            a = get_short(&r, a_width + b_width), b = a >> a_width;
        }
        out.counts[i] = (u64)1 << a_width | low_bits(a, a_width);
        if (i + 1 < out.size) out.counts[i + 1] = (u64)1 << b_width | b;
    }
    return (r.at + 7) / 8 == bit_bytes;
}
