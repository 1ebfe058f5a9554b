/* The two entropy codes of zstd (RFC 8878, section 4): FSE and Huffman. A function that returns 0 has met damage. */

/* Bits that are read from the last to the first. The 8 bytes before `start` must be readable. */
typedef struct { Bytes start; int64_t left; } Bits;

static int open_bits(Bits *bits, Bytes p, int64_t size) {
    if (size < 1 || !p[size - 1]) return 0;
    *bits = (Bits){p, 8 * (size - 1) + top_bit(p[size - 1])};
    return 1;
}

/* The next 57 bits or more, at the top of a word. `left` must not be negative. */
INLINE uint64_t peek(Bytes start, int64_t left) { return load(start + ((left + 7) >> 3) - 8) << (-left & 7); }

/* Taking more bits than there are gives any value of that width, and leaves `left` negative. */
INLINE uint64_t take(Bits *bits, int count) {
    uint64_t value = bits->left > 0 && count ? peek(bits->start, bits->left) >> (64 - count) : 0;
    return bits->left -= count, value;
}

enum { MOST_CODES = 53, MOST_STATES = 512 };
/* How many of an FSE table's 2^log states each code has. -1 stands for less than one. */
typedef struct { int log, codes; int16_t of[MOST_CODES]; } Shares;
/* A state's value is `base` plus `extra` bits. The next state is `next` plus `bits` bits. */
typedef struct { uint8_t bits, extra; uint16_t next; uint32_t base; } State;

/* Returns how many bytes the shares took. */
static int read_shares(Shares *shares, Bytes p, int64_t size, int most_codes, int most_log) {
    if (size < 1 || (shares->log = (p[0] & 15) + 5) > most_log) return 0;
    int at = 4, left = 1 << shares->log, codes = 0;
    while (left > 0) {
        if (codes >= most_codes) return 0;
        uint64_t word = load_within(p, size, at >> 3) >> (at & 7);
        int width = top_bit(left + 1) + 1, value = low_bits(word, width - 1);
        int shorter = (1 << width) - left - 2; /* So many of the lowest values take one bit less. */
        if (value < shorter) width--;
        else if (word >> (width - 1) & 1) value += (1 << (width - 1)) - shorter;
        at += width, shares->of[codes++] = value - 1, left -= value ? value - 1 : 1;
        for (int zeros = 3; value == 1 && zeros == 3; at += 2) { /* A share of zero says how many more follow. */
            zeros = load_within(p, size, at >> 3) >> (at & 7) & 3;
            if (codes + zeros > most_codes) return 0;
            for (int i = 0; i < zeros; i++) shares->of[codes++] = 0;
        }
    }
    shares->codes = codes;
    return at > 8 * size ? 0 : (at + 7) >> 3;
}

/* The first code stands for the value `least`, and each further one goes on where the `extras` of the last end. */
static void make_states(State *states, const Shares *shares, uint32_t least, const uint8_t *extras) {
    uint8_t codes[MOST_STATES];
    uint32_t nexts[MOST_CODES], bases[MOST_CODES];
    int size = 1 << shares->log, highest = size - 1, at = 0;
    for (int code = 0; code < shares->codes; least += 1u << extras[code++]) {
        bases[code] = least, nexts[code] = abs(shares->of[code]);
        if (shares->of[code] < 0) codes[highest--] = code;
    }
    uint8_t in_order[MOST_STATES];
    for (int code = 0, count = 0; code < shares->codes; code++)
        if (shares->of[code] > 0) memset(in_order + count, code, shares->of[code]), count += shares->of[code];
    for (int placed = 0; placed <= highest; at = (at + (size >> 1) + (size >> 3) + 3) & (size - 1))
        if (at <= highest) codes[at] = in_order[placed++];
    for (int i = 0; i < size; i++) {
        int code = codes[i], next = nexts[code]++, bits = shares->log - top_bit(next);
        states[i] = (State){bits, extras[code], (next << bits) - size, bases[code]};
    }
}

enum { HUFFMAN_BITS = 11 };
/* For any next bits: the literal that they begin with, times 256, plus how many of them it takes. */
typedef struct { uint16_t entries[(1 << HUFFMAN_BITS) + 8]; } Huffman;
typedef uint16_t Entries __attribute__((vector_size(16), aligned(2), may_alias)); /* Eight of them */

/* The size of a Huffman table's description, by its first byte. */
INLINE int huffman_bytes(int first) { return 1 + (first < 128 ? first : (first - 126) / 2); }

/* Read the weights of all literals but the last from a whole description. Returns how many there are. */
static int read_weights(uint8_t weights[256], Bytes description) {
    int count = 0, size = description[0];
    if (size >= 128) {
        for (; count < size - 127; count++) weights[count] = description[1 + count / 2] >> (count & 1 ? 0 : 4) & 15;
        return count;
    }
    static const uint8_t no_extras[HUFFMAN_BITS + 1];
    uint8_t padded[8 + 128] = {0};
    Bytes p = memcpy(padded + 8, description + 1, size);
    Shares shares;
    State states[64];
    Bits bits;
    int used = read_shares(&shares, p, size, HUFFMAN_BITS + 1, 6), at[2], turn = 0;
    if (!used || !open_bits(&bits, p + used, size - used)) return 0;
    make_states(states, &shares, 0, no_extras);
    at[0] = take(&bits, shares.log), at[1] = take(&bits, shares.log);
    if (bits.left < 0) return 0;
    for (; bits.left >= 0; turn ^= 1) { /* Two states take turns, until one has asked for too much. */
        if (count > 253) return 0;
        State state = states[at[turn]];
        weights[count++] = state.base, at[turn] = state.next + take(&bits, state.bits);
    }
    weights[count++] = states[at[turn]].base;
    return count;
}

static int make_huffman(Huffman *table, Bytes description) {
    uint8_t weights[256];
    uint32_t count = read_weights(weights, description), total = 0, starts[HUFFMAN_BITS + 2] = {0};
    for (uint32_t i = 0; i < count; i++) total += 1u << weights[i] >> 1;
    if (!total || total >= 1 << HUFFMAN_BITS) return 0;
    uint32_t longest = top_bit(total) + 1, rest = (1u << longest) - total, scale = HUFFMAN_BITS - longest;
    if (rest & (rest - 1)) return 0;
    weights[count++] = top_bit(rest) + 1; /* The last literal fills the table. */
    for (uint32_t i = 0; i < count; i++) starts[weights[i] + 1]++;
    if (!starts[2]) return 0; /* No code has the longest length. */
    for (int weight = 1; weight <= HUFFMAN_BITS; weight++) starts[weight + 1] += starts[weight];
    /* In the table's order, loops of one length follow each other, so no branch is missed. Each may overshoot. */
    uint8_t in_order[256];
    for (uint32_t i = 0; i < count; i++) in_order[starts[weights[i]]++] = i;
    uint16_t *out = table->entries;
    for (uint32_t weight = 1, size = 1 << scale; weight <= longest; weight++, size *= 2)
        for (uint32_t i = starts[weight - 1]; i < starts[weight]; i++, out += size)
            for (uint32_t n = 0; n < size; n += 8) *(Entries *)(out + n) = (Entries){0} + (uint16_t)(in_order[i] << 8 | (longest + 1 - weight));
    return 1;
}

/* A block has its literals in one or four of these. */
typedef struct { Bits bits; uint8_t *out, *end; } Stream;

/* Decode the four streams of each of one or two blocks side by side, until one of them nears its end.
 * A stream waits for each look-up, so only several together keep a core busy. */
INLINE void decode_streams(const int count, const Huffman *tables, Stream *streams) {
    enum { A_WORD = 5, MOST_WORDS = 64 }; /* So many literals surely lie in the 56 bits of one load. */
    uint16_t entries[8][A_WORD * MOST_WORDS];
    Bytes volatile from[8]; /* These are seldom needed, and the words need the registers. */
    for (uint64_t words[8];;) {
        int64_t loads = MOST_WORDS;
        for (Stream *s = streams; s < streams + count; s++)
            loads = Py_MIN(loads, Py_MIN(s->bits.left / (A_WORD * HUFFMAN_BITS), (s->end - s->out) / A_WORD));
        if (!loads) return;
#pragma GCC unroll 8
        for (int k = 0; k < count; k++) { /* A word's lowest bit is set, and shows how far the word has been shifted. */
            from[k] = streams[k].bits.start + ((streams[k].bits.left + 7) >> 3) - 8;
            words[k] = (load(from[k]) | 1) << (-streams[k].bits.left & 7);
        }
        for (int64_t at = 0; at < A_WORD * loads; at += A_WORD) {
#pragma GCC unroll 40
            for (int n = 0; n < A_WORD * count; n++) {
                int k = n % count;
                uint64_t entry = tables[k / 4].entries[words[k] >> (64 - HUFFMAN_BITS)];
                words[k] <<= entry & 63, entries[k][at + n / count] = entry;
                __asm__ volatile("" : "+r"(words[k]) : : "memory"); /* Keeps the compiler to this order. */
            }
#pragma GCC unroll 8
            for (int k = 0; k < count; k++) {
                uint64_t used = __builtin_ctzll(words[k]);
                Bytes p = from[k] - (used >> 3);
                from[k] = p, words[k] = (load(p) | 1) << (used & 7);
            }
        }
#pragma GCC unroll 8
        for (int k = 0; k < count; k++) streams[k].bits.left = 8 * (from[k] + 8 - streams[k].bits.start) - __builtin_ctzll(words[k]);
        for (int k = 0; k < count; k++) {
            uint8_t *restrict out = streams[k].out;
            for (int64_t i = 0; i < A_WORD * loads; i++) out[i] = entries[k][i] >> 8;
            streams[k].out += A_WORD * loads;
        }
    }
}

CLONED static void decode_eight_streams(const Huffman *tables, Stream *streams) { decode_streams(8, tables, streams); }

/* Decode what is left of a block's streams. Each must end with its last literal. */
CLONED static int finish_streams(const Huffman *table, Stream *streams, int count) {
    if (count == 4) decode_streams(4, table, streams);
    for (int k = 0; k < count; k++) {
        Stream s = streams[k];
        while (s.out < s.end && s.bits.left > 0) {
            uint16_t entry = table->entries[peek(s.bits.start, s.bits.left) >> (64 - HUFFMAN_BITS)];
            *s.out++ = entry >> 8, s.bits.left -= entry & 63;
        }
        if (s.bits.left || s.out < s.end) return 0;
    }
    return 1;
}
