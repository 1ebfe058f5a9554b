/* One block of cells to and from its three streams. docs/formats.md defines them.
 *
 * The work is cut into short passes over a batch, so that most of it vectorizes. */
#include "matrix.h"

/* A tag below FIRST_REPEAT is the bit length of a word's change. Then come ROW_LENGTHS tags for
 * each width of distance, for a word that repeats the column of an earlier cell. */
enum { FIRST_REPEAT = 65, ROW_LENGTHS = 33, KINDS = 4, LARGE_COUNTS = 0xff, HASH_BITS = 13 };

GENERIC u64 distance_width(u64 kind) { return 4 * kind + (kind > 0); }

/* The bits of a word that a repeat copies: an IPv4 column, or half of an IPv6 address. */
GENERIC u64 copied(int words) { return words == 1 ? UINT32_MAX : UINT64_MAX; }
GENERIC u64 row_of(int words, u64 word) { return words == 1 ? word >> 32 : 0; }
GENERIC u64 low_bits(u64 value, u64 width) { return value ^ value >> width << width; }

/* Up to BATCH values, which have no bits beyond their widths. */
GENERIC void put(Writer *writer, const u64 *values, const u64 *widths, size_t count) {
    size_t i = VECTORS(put_vectors(writer, values, widths, count));
    Writer w = *writer;
    for (; i < count; i++) {
        u64 word = w.held | values[i] << w.fill, end = w.fill + widths[i];
        memcpy(w.at, &word, 8);
        w = (Writer){w.at + end / 64 * 8, (word & (end / 64 - 1)) | values[i] >> 1 >> (63 - w.fill), end % 64};
    }
    *writer = w;
}

GENERIC void pack_keys(int words, Run cells, uint8_t *restrict tags, Writer *w) {
    uint16_t seen_at[1 << HASH_BITS] = {0};
    u64 values[BATCH], earlier[BATCH], sources[BATCH], widths[BATCH], flipped[BATCH], *keys = cells.keys;
    for (size_t start = words, end = cells.size * words; start < end; start += BATCH) {
        size_t size = least(end - start, BATCH);
        for (size_t i = 0; i < size; i++)
            sources[i] = ((keys[start + i] & copied(words)) + i % words) * GOLDEN >> (64 - HASH_BITS);
#pragma GCC unroll 4
        for (size_t i = 0, cell = start / words; i < size; i += words, cell++) {
            const u64 *key = keys + start + i;
            u64 differs = 0;
#pragma GCC unroll 4
            for (int k = 0; k < words; k++) {
                uint16_t *seen = seen_at + sources[i + k];
                earlier[i + k] = keys[*seen * words + k];
                sources[i + k] = *seen, *seen = cell;
                if (words > 1) flipped[i + k] = differs, differs |= key[k] ^ key[k - words];
            }
        }
        for (size_t i = 0; i < size; i++) {
            u64 word = keys[start + i], before = keys[start + i - words];
            u64 change = words > 1 && flipped[i] ? word ^ before : word - before;
            u64 distance = (start + i) / words - 1 - sources[i];
            u64 kind = (u64)(distance > 0) + (distance >= 1 << 5) + (distance >= 1 << 9);
            u64 repeat = (row_of(words, word) - row_of(words, before) + 1) << distance_width(kind) | distance;
            /* Two words of one cell can share a slot. The distance is then -1, which never wins. */
            u64 repeats = -(u64)((((word ^ earlier[i]) & copied(words)) == 0) & (repeat < change));
            u64 first_tag = (FIRST_REPEAT - 1 + kind * ROW_LENGTHS - distance_width(kind)) & repeats;
            u64 value = (repeat & repeats) | (change & ~repeats), width = top_bit(value), any = value != 0;
            values[i] = value ^ any << width, widths[i] = width, sources[i] = first_tag + width + any;
        }
        for (size_t i = 0; i < size; i++) tags[start - words + i] = sources[i];
        put(w, values, widths, size);
    }
}

/* How many pairs of counts come before the next large one. */
GENERIC size_t small_pairs(const uint8_t *symbols, size_t pairs) {
    const uint8_t *large = memchr(symbols, LARGE_COUNTS, pairs);
    return large ? (size_t)(large - symbols) : pairs;
}

/* Up to BATCH pairs. */
GENERIC void pack_counts(const u64 *counts, size_t pairs, uint8_t *restrict symbols, Writer *w) {
    u64 values[BATCH], widths[BATCH], both[BATCH], joined[BATCH / 2];
    for (size_t i = 0; i < pairs; i++) {
        u64 a = counts[2 * i], b = counts[2 * i + 1], a_width = top_bit(a), b_width = top_bit(b);
        values[i] = low_bits(a, a_width) | low_bits(b, b_width) << a_width, widths[i] = a_width + b_width;
        both[i] = (a | b) >> 15 ? LARGE_COUNTS : a_width | b_width << 4;
    }
    for (size_t i = 0; i < pairs; i++) symbols[i] = both[i];
    for (size_t i = 0; i < pairs; i++) {
        size_t small = small_pairs(symbols + i, pairs - i), fours = small / 2;
        for (size_t j = 0; j < fours; j++) { /* Two pairs fit in a field. */
            joined[j] = values[i + 2 * j] | values[i + 2 * j + 1] << widths[i + 2 * j];
            both[j] = widths[i + 2 * j] + widths[i + 2 * j + 1];
        }
        if (small % 2) joined[fours] = values[i + small - 1], both[fours] = widths[i + small - 1];
        put(w, joined, both, small - fours);
        if ((i += small) == pairs) break;
        u64 a = counts[2 * i], b = counts[2 * i + 1], a_width = top_bit(a), b_width = top_bit(b);
        put(w, (u64[]){a_width | b_width << 6, low_bits(a, a_width), low_bits(b, b_width)}, (u64[]){12, a_width, b_width}, 3);
    }
}

CLONED size_t pack_block(int words, Run cells, Streams out) {
    Writer w = {(uint8_t *)memcpy(out.bits, cells.keys, 8 * words) + 8 * words, 0, 0};
    FOR_WIDTH(pack_keys, words, cells, out.tags, &w);
    size_t pairs = cells.size / 2;
    for (size_t i = 0; i < pairs; i += BATCH)
        pack_counts(cells.counts + 2 * i, least(pairs - i, BATCH), out.widths + i, &w);
    u64 last = cells.counts[cells.size - 1];
    if (cells.size % 2) pack_counts((u64[]){last, last}, 1, out.widths + pairs, &w);
    memcpy(w.at, &w.held, 8);
    return w.at - out.bits + (w.fill + 7) / 8;
}

/* The next 57 bits or more. Past the end of its stream a reader gets zeros, and the final check notices. */
GENERIC u64 peek(Reader r, size_t skipped) {
    u64 word = 0, at = r.at + skipped;
    if (!RARELY(at / 8 > r.size)) memcpy(&word, r.bits + at / 8, 8);
    return word >> at % 8;
}

/* No width is above 63. Long ones are usual in wide keys, which take two steps and no branch. */
GENERIC void get(int words, Reader *reader, u64 *values, const uint8_t *widths, size_t count) {
    size_t i = VECTORS(get_vectors(reader, values, widths, count));
    Reader r = *reader;
    for (; i < count; r.at += widths[i++]) {
        u64 word = peek(r, 0);
        if (words > 1 || RARELY(widths[i] > 56)) word |= peek(r, 32) << 32;
        values[i] = word & (((u64)1 << widths[i]) - 1);
    }
    reader->at = r.at;
}

GENERIC bool unpack_keys(int words, const uint8_t *tags, Reader *r, Run out) {
    u64 key[4], values[BATCH], kept[BATCH], copies[BATCH], malformed = 0, nothing = 0;
    uint8_t widths[BATCH], distance_widths[BATCH], unknown = 0;
    for (int k = 0; k < words; k++, r->at += 64) out.keys[k] = key[k] = peek(*r, 0);
    for (size_t start = words, end = out.size * words; start < end; start += BATCH, tags += BATCH) {
        size_t size = least(end - start, BATCH);
        for (size_t i = 0; i < size; i++) {
            uint8_t tag = tags[i], first = FIRST_REPEAT, width = 0;
            for (int kind = 1; kind < KINDS; kind++) {
                uint8_t first_of_kind = FIRST_REPEAT + kind * ROW_LENGTHS, reached = tag >= first_of_kind;
                first = reached ? first_of_kind : first, width = reached ? distance_width(kind) : width;
            }
            widths[i] = (tag >= FIRST_REPEAT ? (uint8_t)(tag - first + width) : (uint8_t)(tag - (tag > 0))) & 63;
            distance_widths[i] = width, unknown |= tag >= FIRST_REPEAT + KINDS * ROW_LENGTHS;
        }
        get(words, r, values, widths, size);
        /* Each word becomes (above & kept) + change + *copy, which leaves the last pass little to wait for. */
        for (size_t i = 0; i < size; i++) {
            u64 tag = tags[i], before = (start + i) / words - 1, distance_width = distance_widths[i];
            u64 value = values[i] | (u64)(tag > 0) << (u64)widths[i], step = value >> distance_width;
            u64 distance = value ^ step << distance_width, copying = -(u64)(distance_width > 0);
            u64 earlier = (uintptr_t)out.keys + 8 * ((before - least(distance, before)) * words + i % words);
            malformed |= distance > before;
            copies[i] = (earlier & copying) | ((uintptr_t)&nothing & ~copying), kept[i] = ~(copying & copied(words));
            values[i] = tag < FIRST_REPEAT ? value : words == 1 ? (step - 1) << 32 : 0;
        }
#pragma GCC unroll 4
        for (size_t i = 0; i < size; i += words) {
            u64 differs = 0;
#pragma GCC unroll 4
            for (int k = 0; k < words; k++) {
                u64 above = key[k] & kept[i + k], change = values[i + k] + (*(u64 *)copies[i + k] & copied(words));
                __asm__("" : "+r"(change)); /* Or the compiler puts both additions in the chain. */
                u64 word = differs ? above ^ change : above + change;
                if (words > 1) malformed |= (differs == 0) & (k == words - 1 ? word <= key[k] : word < key[k]);
                differs |= word ^ key[k];
                out.keys[start + i + k] = key[k] = word;
            }
        }
        for (size_t i = start; words == 1 && i < start + size; i++) malformed |= out.keys[i] <= out.keys[i - 1];
    }
    return !malformed && !unknown;
}

/* Up to BATCH pairs. */
GENERIC void unpack_counts(const uint8_t *restrict symbols, size_t pairs, Reader *r, u64 *restrict counts) {
    u64 values[BATCH];
    uint8_t widths[BATCH];
    for (size_t i = 0; i < pairs; i++) widths[i] = symbols[i] % 16 + symbols[i] / 16;
    for (size_t i = 0; i < pairs; i++) {
        size_t small = small_pairs(symbols + i, pairs - i);
        get(1, r, values + i, widths + i, small);
        for (size_t end = i + small, j = i; j < end; j++) {
            u64 symbol = symbols[j], a_width = symbol % 16, b = values[j] >> a_width;
            counts[2 * j] = values[j] ^ (b ^ 1) << a_width, counts[2 * j + 1] = b | (u64)(b < UINT32_MAX) << symbol / 16;
        }
        if ((i += small) == pairs) break;
        uint8_t large[] = {peek(*r, 0) & 63, peek(*r, 6) & 63};
        r->at += 12, get(1, r, counts + 2 * i, large, 2);
        counts[2 * i] |= (u64)1 << large[0], counts[2 * i + 1] |= (u64)1 << large[1];
    }
}

CLONED bool unpack_block(int words, Streams in, size_t bit_bytes, Run out) {
    Reader r = {in.bits, 0, bit_bytes};
    if (!FOR_WIDTH(unpack_keys, words, in.tags, &r, out)) return false;
    size_t pairs = out.size / 2;
    for (size_t i = 0; i < pairs; i += BATCH) unpack_counts(in.widths + i, least(pairs - i, BATCH), &r, out.counts + 2 * i);
    if (out.size % 2) {
        u64 twice[2];
        unpack_counts(in.widths + pairs, 1, &r, twice);
        out.counts[out.size - 1] = twice[0];
    }
    return (r.at + 7) / 8 == bit_bytes;
}
