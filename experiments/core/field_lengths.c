/* A codec with a length symbol for each 32-bit field, and a table of recent columns on both sides. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define GENERIC static inline __attribute__((always_inline))
#define FOR_WIDTH(loop, words, ...) ((words) == 1 ? loop(1, __VA_ARGS__) : loop(4, __VA_ARGS__))

typedef uint64_t u64;

/* `size` keys of 1 or 4 words, the most significant first, and their counts. */
typedef struct {
    u64 *keys, *counts;
    size_t size;
} Run;

/* The three streams of a block. `bits` must be followed by 8 bytes that belong to its buffer. */
typedef struct {
    uint8_t *tags, *lengths, *bits;
    size_t length_count, bit_bytes;
} Streams;

GENERIC bool less(int words, const u64 *a, const u64 *b) {
    bool below = false;
    for (int i = words - 1; i >= 0; i--) below = (a[i] < b[i]) | ((a[i] == b[i]) & below);
    return below;
}

enum { NEW_ROW = 0x80, COUNTED = 0x40, LENGTH = 0x3f, RECENT = 33, SLOT_BITS = 10 };

/* A key is cut into 32-bit limbs. An address has as many limbs as its key has words. */
GENERIC uint32_t limb(const u64 *key, int i) { return key[i / 2] >> (i % 2 ? 0 : 32); }

GENERIC unsigned slot_of(int words, const uint32_t *column) {
    uint32_t hash = 0;
    for (int i = 0; i < words; i++) hash = (hash + column[i]) * 0x9E3779B1u;
    return hash >> (32 - SLOT_BITS);
}

GENERIC unsigned bit_length(uint32_t value) { return 63 ^ __builtin_clzll(2 * (u64)value + 1); }

typedef struct {
    uint8_t *at;
    u64 held;
    unsigned fill;
} Writer;

GENERIC void put(Writer *w, u64 value, unsigned width) {
    w->held |= value << w->fill;
    w->fill += width;
    memcpy(w->at, &w->held, 8);
    w->at += w->fill / 8;
    w->held >>= w->fill & 56;
    w->fill %= 8;
}

/* What a length symbol stands for: so many stored bits, under a leading one that isn't stored. */
#define FOUR(f, n) f(n), f(n + 1), f(n + 2), f(n + 3)
#define ALL(f) FOUR(f, 0), FOUR(f, 4), FOUR(f, 8), FOUR(f, 12), FOUR(f, 16), FOUR(f, 20), FOUR(f, 24), FOUR(f, 28)
#define SAME(n) n
#define POWER(n) 1u << (n)
#define ONES(n) (1u << (n)) - 1
static const uint8_t WIDTH[64] = {0, ALL(SAME), SLOT_BITS};
static const uint32_t LEAD[64] = {0, ALL(POWER)}, MASK[64] = {0, ALL(ONES), ONES(SLOT_BITS)};

GENERIC void put_value(Writer *w, uint32_t value, unsigned length) { put(w, value & MASK[length], WIDTH[length]); }

GENERIC void pack(int words, Run cells, Streams *out) {
    uint32_t recent[words << SLOT_BITS], before[8] = {0}, now[8], change[8];
    memset(recent, 0, sizeof recent);
    Writer w = {out->bits, 0, 0};
    uint8_t *tags = out->tags, *lengths = out->lengths;
    for (size_t cell = 0; cell < cells.size; cell++) {
        uint32_t differs = 0, new_row = 0;
        for (int i = 0; i < 2 * words; i++) {
            if (i == words) new_row = differs != 0;
            now[i] = limb(cells.keys + cell * words, i);
            change[i] = now[i] - (before[i] & -(uint32_t)!differs);
            differs |= change[i];
            before[i] = now[i];
        }
        for (int i = 0; i < words; i++) {
            unsigned length = *lengths = bit_length(change[i]);
            put_value(&w, change[i], length);
            lengths += new_row;
        }
        unsigned slot = slot_of(words, now + words), total = 0, missed = 0;
        for (int i = 0; i < words; i++) {
            total += bit_length(change[words + i]);
            missed |= recent[slot * words + i] ^ now[words + i];
            recent[slot * words + i] = now[words + i];
        }
        uint32_t hit = -(uint32_t)(!missed & (total > SLOT_BITS + 1)), last = change[2 * words - 1];
        for (int i = words; i < 2 * words - 1 && !hit; i++) {
            unsigned length = *lengths++ = bit_length(change[i]);
            put_value(&w, change[i], length);
        }
        unsigned tag = (RECENT & hit) | (bit_length(last) & ~hit);
        put_value(&w, (slot & hit) | (last & ~hit), tag);
        u64 count = cells.counts[cell];
        unsigned width = *lengths = 63 ^ __builtin_clzll(count);
        lengths += count > 1;
        tags[cell] = tag | new_row * NEW_ROW | (count > 1) * COUNTED;
        count ^= (u64)1 << width;
        if (width > 32) put(&w, (uint32_t)count, 32), count >>= 32, width -= 32;
        put(&w, count, width);
    }
    out->length_count = lengths - out->lengths;
    out->bit_bytes = w.at - out->bits + (w.fill > 0);
}

/* Past the end of its stream a reader takes zeros or repeats itself. The final check notices. */
typedef struct {
    Streams in;
    size_t bit, length;
} Reader;

GENERIC u64 peek(Reader *r, unsigned width) {
    u64 word = 0;
    if (__builtin_expect(r->bit / 8 <= r->in.bit_bytes, 1)) memcpy(&word, r->in.bits + r->bit / 8, 8);
    word >>= r->bit % 8;
    r->bit += width;
    return word;
}

GENERIC uint32_t get_value(Reader *r, unsigned length) { return (peek(r, WIDTH[length]) & MASK[length]) | LEAD[length]; }

GENERIC unsigned get_length(Reader *r, unsigned present) {
    unsigned length = __builtin_expect(r->length < r->in.length_count, 1) ? r->in.lengths[r->length] : 0;
    r->length += present;
    return length & LENGTH & -present;
}

GENERIC bool unpack(int words, Streams in, Run out) {
    uint32_t recent[words << SLOT_BITS], now[8] = {0};
    memset(recent, 0, sizeof recent);
    Reader r = {in, 0, 0};
    for (size_t cell = 0; cell < out.size; cell++) {
        unsigned tag = in.tags[cell];
        uint32_t differs = 0, hit = -(uint32_t)((tag & LENGTH) == RECENT), change = 0;
        for (int i = 0; i < 2 * words; i++) {
            if (i >= words && i < 2 * words - 1 && hit) continue;
            change = get_value(&r, i < 2 * words - 1 ? get_length(&r, i < words ? tag / NEW_ROW : 1) : tag & LENGTH);
            now[i] = change + (now[i] & -(uint32_t)!differs);
            differs |= change;
        }
        uint32_t *column = now + words, *known = recent + change % (1 << SLOT_BITS) * words;
        for (int i = 0; i < words; i++) column[i] = (known[i] & hit) | (column[i] & ~hit);
        memcpy(recent + slot_of(words, column) * words, column, 4 * words);
        for (int i = 0; i < words; i++) out.keys[cell * words + i] = (u64)now[2 * i] << 32 | now[2 * i + 1];
        unsigned width = get_length(&r, tag / COUNTED % 2);
        u64 lead = (u64)1 << width, low = peek(&r, width > 32 ? 32 : width);
        if (width > 32) low = (uint32_t)low | peek(&r, width - 32) << 32;
        out.counts[cell] = lead | (low & (lead - 1));
    }
    bool sorted = true;
    for (size_t i = 1; i < out.size; i++) sorted &= less(words, out.keys + (i - 1) * words, out.keys + i * words);
    return sorted && r.length == in.length_count && (r.bit + 7) / 8 == in.bit_bytes;
}

size_t pack_block(size_t words, u64 *keys, u64 *counts, size_t size, uint8_t *tags, uint8_t *lengths, uint8_t *bits) {
    Streams out = {tags, lengths, bits};
    FOR_WIDTH(pack, words, (Run){keys, counts, size}, &out);
    return out.length_count << 32 | out.bit_bytes;
}

size_t unpack_block(size_t words, u64 *keys, u64 *counts, size_t size, uint8_t *tags, uint8_t *lengths, uint8_t *bits,
                    size_t length_count, size_t bit_bytes) {
    return FOR_WIDTH(unpack, words, (Streams){tags, lengths, bits, length_count, bit_bytes}, (Run){keys, counts, size});
}
