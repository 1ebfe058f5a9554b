/* One block of cells to and from its three streams. docs/formats.md defines them. */
#include "matrix_codec.h"

enum { PLAIN_PAIRS = 16 }; /* Coded here, wherever a vector loop stops. */
enum { SLOT_BITS = 13, WIDE_SLOT_BITS = 16 }; /* Wide keys have four times the words to remember. */

GENERIC uint32_t slot_of(int words, u64 word, u64 k) {
    if (words == 1) return (uint32_t)word * (uint32_t)(GOLDEN >> 32) >> (32 - SLOT_BITS);
    return (word + k) * GOLDEN >> (64 - WIDE_SLOT_BITS);
}

/* Returns its tag. It may repeat `earlier`. `differs` is all ones once a word of its key has changed. */
GENERIC uint8_t pack_word(int words, const u64 *at, u64 earlier, u64 distance, u64 *differs, Writer *w) {
    u64 word = *at, above = at[-words];
    /* Subtracting and xor differ by the borrows. */
    u64 change = word - above + (2 * (~word & above) & *differs);
    u64 kind = (u64)(distance > 0) + (distance >= 1 << 5) + (distance >= 1 << 9);
    u64 repeat = (row_of(words, word) - row_of(words, above) + 1) << distance_width(kind) | distance;
    /* Two words of one cell can share a slot. The distance is then -1, which never wins. */
    u64 repeats = -(u64)((((word ^ earlier) & copied(words)) == 0) & (repeat < change));
    u64 value = change ^ ((repeat ^ change) & repeats), width = top_bit(value), any = value != 0;
    put(words, w, value ^ any << width, width), *differs |= -(u64)(word != above);
    return (skipped_tags(kind) & repeats) + width + any;
}

GENERIC void pack_keys(int words, Run cells, uint8_t *restrict tags, Writer *writer) {
    uint16_t seen_at[1 << WIDE_SLOT_BITS];
    uint32_t slots[BATCH];
    Lookback back;
    memset(seen_at, 0, sizeof *seen_at << (words == 1 ? SLOT_BITS : WIDE_SLOT_BITS));
    const size_t batch = BATCH - BATCH % words;
    for (size_t start = words, end = cells.size * words; start < end; start += batch, tags += batch) {
        size_t size = least(end - start, batch);
        const u64 *keys = cells.keys + start;
        for (size_t i = 0; i < size; i++) slots[i] = slot_of(words, keys[i], i % words);
#pragma GCC unroll 4
        for (size_t i = 0; i < size; i++) {
            u64 slot = slots[i], seen = seen_at[slot];
            seen_at[slot] = (start + i) / words, back.cells[i] = seen;
            back.words[i] = cells.keys[seen * words + i % words];
        }
        size_t done = words != LINK_WORDS(words)
                          ? 0
                          : EITHER_VECTORS(pack_keys, words, cells.keys, start, size, &back, tags, writer);
        Writer w = *writer;
        for (size_t at = done; at < size; at += words) {
            u64 differs = 0;
#pragma GCC unroll 4
            for (size_t k = 0, i = at; k < (size_t)words; k++, i++) {
                u64 distance = (start + at) / words - 1 - back.cells[i];
                tags[i] = pack_word(words, keys + i, back.words[i], distance, &differs, &w);
            }
        }
        *writer = w;
    }
}

GENERIC uint8_t pack_pair(u64 a, u64 b, Writer *w) {
    u64 a_width = top_bit(a), b_width = top_bit(b), a_rest = a ^ (u64)1 << a_width, b_rest = b ^ (u64)1 << b_width;
    if (RARELY((a | b) >> SMALL_COUNT_BITS)) {
        put_short(w, a_width | b_width << 6, 12), put(1, w, a_rest, a_width), put(1, w, b_rest, b_width);
        return LARGE_COUNTS;
    }
    put_short(w, a_rest | b_rest << a_width, a_width + b_width);
    return a_width | b_width << 4;
}

CLONED void pack_counts(const u64 *counts, size_t size, uint8_t *widths, Writer *writer) {
    for (size_t i = 0, pairs = size / 2; i < pairs;) {
        i += EITHER_VECTORS(pack_counts, counts + 2 * i, pairs - i, widths + i, writer);
        Writer w = *writer;
        for (size_t end = least(i + PLAIN_PAIRS, pairs); i < end; i++)
            widths[i] = pack_pair(counts[2 * i], counts[2 * i + 1], &w);
        *writer = w;
    }
    if (size % 2) widths[size / 2] = pack_pair(counts[size - 1], counts[size - 1], writer);
}

CLONED size_t pack_block(int words, Run cells, Streams out) {
    Writer writer = {(uint8_t *)memcpy(out.bits, cells.keys, 8 * words) + 8 * words, 0, 0};
    FOR_WIDTH(pack_keys, words, cells, out.tags, &writer);
    pack_counts(cells.counts, cells.size, out.widths, &writer);
    return writer.at - out.bits + (writer.fill > 0);
}

/* What a tag stands for, with its masks worked out. */
typedef struct {
    u64 mask, lead; /* `lead` is added to the stored bits. */
    int32_t repeats;
    uint32_t distance_mask;
    uint8_t width, distance_width, row_shift;
} Meaning;

static Meaning meanings[256];
static uint32_t masks[16];

__attribute__((constructor)) static void work_out_meanings(void) {
    for (int width = 0; width < 16; width++) masks[width] = low_bits(-1, width);
    for (int width = 0; width < 64; width++)
        meanings[1 + width] = (Meaning){.mask = low_bits(-1, width), .lead = (u64)1 << width, .width = width};
    for (int i = 0; i < KINDS * ROW_LENGTHS; i++) {
        u64 row_width = i % ROW_LENGTHS, width = distance_width(i / ROW_LENGTHS), both = row_width + width;
        meanings[FIRST_REPEAT + i] =
            (Meaning){low_bits(-1, both), low_bits(-1, row_width) << width, -1, masks[width], both, width, 32};
    }
}

/* Every other key of a stored day's services is a *twin*, which is one above the key before it: see
 * matrix/services.py. Its tags are these, and it takes no bits. So it is passed over, which halves the work. */
#define TWIN_TAGS(words) ((const uint8_t[MAX_WORDS]){[MAX_WORDS - 1] = 1} + MAX_WORDS - (words))

GENERIC bool unpack_keys(int words, const uint8_t *tags, Reader *r, Run out, size_t cell) {
    u64 key[MAX_WORDS];
    memcpy(key, out.keys + (cell - 1) * words, 8 * words);
    for (tags += (cell - 1) * words; cell < out.size; cell++) {
        if (words != LINK_WORDS(words) && !memcmp(tags, TWIN_TAGS(words), words)) {
            if (RARELY(!++key[words - 1])) return false;
            for (int i = 0; i < words; i++) out.keys[cell * words + i] = key[i];
            tags += words;
            continue;
        }
        u64 differs = 0;
        bool falls = false;
#pragma GCC unroll 4
        for (int i = 0; i < words; i++) {
            const Meaning *tag = meanings + *tags++;
            u64 value = take(words, r, tag->width, tag->mask) + tag->lead, repeats = tag->repeats;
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

GENERIC void unpack_pair(u64 widths, Reader *r, u64 *out) {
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

CLONED void unpack_counts(const uint8_t *widths, size_t size, Reader *reader, u64 *counts) {
    for (size_t i = 0, pairs = size / 2; i < pairs;) {
        i += EITHER_VECTORS(unpack_counts, widths + i, pairs - i, reader, counts + 2 * i);
        Reader r = *reader;
        for (size_t end = least(i + PLAIN_PAIRS, pairs); i < end; i++) unpack_pair(widths[i], &r, counts + 2 * i);
        *reader = r;
    }
    if (size % 2) {
        u64 twice[2];
        unpack_pair(widths[size / 2], reader, twice);
        counts[size - 1] = twice[0];
    }
}

CLONED bool unpack_block(int words, Streams in, size_t bit_bytes, Run out) {
    if (bit_bytes < 8 * (size_t)words) return false;
    memcpy(out.keys, in.bits, 8 * words);
    Reader reader = {in.bits, 64 * words, bit_bytes};
    size_t cell = 1 + (words != LINK_WORDS(words) ? 0 : VECTORS(unpack_keys_512(words, in.tags, &reader, out)));
    Reader r = reader; /* A copy whose address stays here can stay in registers. */
    if (!FOR_WIDTH(unpack_keys, words, in.tags, &r, out, cell)) return false;
    reader = r;
    unpack_counts(in.widths, out.size, &reader, out.counts);
    return (reader.at + 7) / 8 == bit_bytes;
}
