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

/* Three passes over each batch, because the middle one does most of the work and vectorizes. */
GENERIC void pack_keys(int words, Run cells, uint8_t *restrict tags, Writer *w) {
    uint16_t seen_at[1 << HASH_BITS] = {0};
    u64 values[BATCH], earlier[BATCH], distances[BATCH], widths[BATCH], flipped[BATCH], *keys = cells.keys;
    for (int i = 0; i < words; i++) put(words, w, keys[i], 64);
    for (size_t start = words, end = cells.size * words; start < end; start += BATCH) {
        size_t size = least(end - start, BATCH);
        for (size_t i = 0, cell = start / words; i < size; i += words, cell++) {
            const u64 *key = keys + start + i;
            u64 differs = 0;
#pragma GCC unroll 4
            for (int k = 0; k < words; k++) {
                uint16_t *seen = seen_at + (((key[k] & copied(words)) + k) * GOLDEN >> (64 - HASH_BITS));
                earlier[i + k] = keys[*seen * words + k];
                distances[i + k] = cell - 1 - *seen;
                *seen = cell;
                if (words > 1) flipped[i + k] = differs, differs |= key[k] ^ key[k - words];
            }
        }
        for (size_t i = 0; i < size; i++) {
            u64 word = keys[start + i], before = keys[start + i - words];
            u64 change = words > 1 && flipped[i] ? word ^ before : word - before, distance = distances[i];
            u64 kind = (u64)(distance > 0) + (distance >= 1 << 5) + (distance >= 1 << 9);
            u64 repeat = (row_of(words, word) - row_of(words, before) + 1) << distance_width(kind) | distance;
            /* Two words of one cell can share a slot. The distance is then -1, which never wins. */
            u64 repeats = -(u64)((((word ^ earlier[i]) & copied(words)) == 0) & (repeat < change));
            u64 first_tag = (FIRST_REPEAT - 1 + kind * ROW_LENGTHS - distance_width(kind)) & repeats;
            u64 value = (repeat & repeats) | (change & ~repeats), width = top_bit(value), any = value != 0;
            values[i] = value ^ any << width, widths[i] = width;
            tags[start - words + i] = first_tag + width + any;
        }
#pragma GCC unroll 4
        for (size_t i = 0; i < size; i++) put(words, w, values[i], widths[i]);
    }
}

/* Counts go in pairs. The first pass over each batch vectorizes. */
GENERIC void pack_counts(const u64 *counts, size_t pairs, uint8_t *restrict symbols, Writer *w) {
    u64 values[BATCH], widths[BATCH];
    for (size_t i = 0; i < pairs; i++) {
        u64 a = counts[2 * i], b = counts[2 * i + 1], a_width = top_bit(a), b_width = top_bit(b);
        values[i] = (a ^ (u64)1 << a_width) | (b ^ (u64)1 << b_width) << a_width, widths[i] = a_width + b_width;
        symbols[i] = (a | b) >> 15 ? LARGE_COUNTS : a_width | b_width << 4;
    }
    for (size_t i = 0; i < pairs; i++) {
        if (RARELY(symbols[i] == LARGE_COUNTS)) {
            u64 a = counts[2 * i], b = counts[2 * i + 1], a_width = top_bit(a), b_width = top_bit(b);
            put_short(w, a_width | b_width << 6, 12);
            put(1, w, low_bits(a, a_width), a_width), put(1, w, low_bits(b, b_width), b_width);
        } else {
            put_short(w, values[i], widths[i]);
        }
    }
}

CLONED size_t pack_block(int words, Run cells, Streams out) {
    Writer w = {out.bits, 0, 0};
    FOR_WIDTH(pack_keys, words, cells, out.tags, &w);
    size_t pairs = cells.size / 2;
    for (size_t i = 0; i < pairs; i += BATCH)
        pack_counts(cells.counts + 2 * i, least(pairs - i, BATCH), out.widths + i, &w);
    u64 last = cells.counts[cells.size - 1];
    if (cells.size % 2) pack_counts((u64[]){last, last}, 1, out.widths + pairs, &w);
    return w.at - out.bits + (w.fill > 0);
}

typedef struct {
    const uint8_t *bits;
    size_t at, size;
} Reader;

/* The next 57 bits or more. Past the end of its stream a reader gets zeros, and the final check notices. */
GENERIC u64 peek(const Reader *r, size_t skipped) {
    u64 word = 0, at = r->at + skipped;
    if (!RARELY(at / 8 > r->size)) memcpy(&word, r->bits + at / 8, 8);
    return word >> at % 8;
}

/* `mask` has `width` ones. As in `put`, wide keys take two steps and no branch. */
GENERIC u64 get(int words, Reader *r, u64 width, u64 mask) {
    u64 word = peek(r, 0);
    if (words > 1 || RARELY(width > 56)) word |= peek(r, 32) << 32;
    r->at += width;
    return word & mask;
}

GENERIC u64 get_low(Reader *r, u64 width) { return get(1, r, width, low_bits(-1, width)); }

/* What a tag stands for, with its masks worked out. */
typedef struct {
    u64 mask, lead; /* `lead` is added to the stored bits. */
    int32_t repeats;
    uint32_t distance_mask;
    uint8_t width, distance_width, row_shift;
} Meaning;

GENERIC bool unpack_keys(int words, const Meaning *meanings, const uint8_t *tags, Reader *r, Run out) {
    u64 key[4];
    for (int i = 0; i < words; i++) out.keys[i] = key[i] = get(words, r, 64, -1);
    for (size_t cell = 1; cell < out.size; cell++) {
        u64 differs = 0;
        bool falls = false;
#pragma GCC unroll 4
        for (int i = 0; i < words; i++) {
            const Meaning *tag = meanings + *tags++;
            u64 value = get(words, r, tag->width, tag->mask) + tag->lead, repeats = tag->repeats;
            u64 from = (cell - 1 - (value & tag->distance_mask)) & repeats, mask = repeats & copied(words);
            if (RARELY(from >= cell)) return false;
            u64 change = words == 1 ? value >> tag->distance_width << tag->row_shift : value;
            /* Adding and xor differ by the carries. */
            u64 changed = key[i] + change - (2 * (key[i] & change) & differs);
            u64 word = (changed & ~mask) | (out.keys[from * words + i] & mask);
            falls |= (differs == 0) & (i == words - 1 ? word <= key[i] : word < key[i]);
            differs |= -(u64)(word != key[i]);
            out.keys[cell * words + i] = key[i] = word;
        }
        if (RARELY(falls)) return false;
    }
    return true;
}

GENERIC void unpack_pair(const uint32_t *masks, u64 widths, Reader *r, u64 *out) {
    u64 a_width = widths % 16, b_width = widths / 16;
    if (RARELY(widths == LARGE_COUNTS)) {
        a_width = get_low(r, 6), b_width = get_low(r, 6);
        out[0] = (u64)1 << a_width | get_low(r, a_width), out[1] = (u64)1 << b_width | get_low(r, b_width);
    } else {
        u64 word = peek(r, 0), a_mask = masks[a_width], b_mask = masks[b_width];
        out[0] = (word & a_mask) + a_mask + 1, out[1] = (word >> a_width & b_mask) + b_mask + 1;
        r->at += a_width + b_width;
    }
}

CLONED bool unpack_block(int words, Streams in, size_t bit_bytes, Run out) {
    Meaning meanings[256] = {{0}};
    uint32_t masks[16];
    for (int width = 0; width < 16; width++) masks[width] = low_bits(-1, width);
    for (int width = 0; width < 64; width++)
        meanings[1 + width] = (Meaning){.mask = low_bits(-1, width), .lead = (u64)1 << width, .width = width};
    for (int i = 0; i < KINDS * ROW_LENGTHS; i++) {
        u64 row_width = i % ROW_LENGTHS, width = distance_width(i / ROW_LENGTHS), both = row_width + width;
        meanings[FIRST_REPEAT + i] =
            (Meaning){low_bits(-1, both), low_bits(-1, row_width) << width, -1, masks[width], both, width, 32};
    }
    Reader r = {in.bits, 0, bit_bytes};
    if (!FOR_WIDTH(unpack_keys, words, meanings, in.tags, &r, out)) return false;
    for (size_t i = 0; i < out.size / 2; i++) unpack_pair(masks, in.widths[i], &r, out.counts + 2 * i);
    if (out.size % 2) {
        u64 twice[2];
        unpack_pair(masks, in.widths[out.size / 2], &r, twice);
        out.counts[out.size - 1] = twice[0];
    }
    return (r.at + 7) / 8 == bit_bytes;
}
