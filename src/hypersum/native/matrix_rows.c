/* One block of the table to and from its streams. docs/formats.md defines them.
 *
 * Each link is stored once, as in a block of links, with its number of rows for a count. All else is in strips. */
#include "matrix_codec.h"

enum { PLACE_BITS = 21, HOUR_BITS = 5, SAMPLES = 256, TALLY_BITS = 9, LEAST_COMMON = 4 };
enum { SERVICES, PLACES, FIRST_VALUE, STRIPS = FIRST_VALUE + MORE_VALUES };
enum { TAGS, RUNS, PACKETS, FIRST_STRIP }; /* The streams of symbols. */
#define PLACE_MASK (((u64)1 << PLACE_BITS) - 1)

typedef struct __attribute__((packed)) {
    uint16_t links, symbol_bytes[ROW_STREAMS];
} Head;

/* It follows the bits, and so gives them the 8 bytes that a reader may run ahead. */
typedef struct __attribute__((packed)) {
    uint32_t bit_bytes[ROW_STREAMS - RUNS];
    u64 first_word;
} Tail;

static const uint8_t no_symbols[4 * BLOCK_CELLS];

/* Choose the values that a sample shows to be common, the commonest first. */
static void choose_common(const u64 *values, size_t size, Common *common) {
    u64 seen[1 << TALLY_BITS];
    uint16_t times[1 << TALLY_BITS] = {0}, often[SAMPLES];
    size_t count = 0;
    for (size_t i = 0, step = (size + SAMPLES - 1) / SAMPLES; i < size; i += step) {
        if (values[i] < LEAST_COMMON) continue;
        size_t at = values[i] * GOLDEN >> (64 - TALLY_BITS);
        while (times[at] && seen[at] != values[i]) at = (at + 1) % (1 << TALLY_BITS);
        seen[at] = values[i];
        if (++times[at] == 2) often[count++] = at;
    }
    *common = (Common){0};
    for (size_t least_times = 32; least_times >= 2; least_times /= 4)
        for (size_t i = 0; i < count; i++) {
            if (times[often[i]] < least_times) continue;
            u64 value = seen[often[i]],
                slot = common->values[first_slot(value)] ? second_slot(value) : first_slot(value);
            if (!common->values[slot]) common->values[slot] = value, common->filled |= 1u << slot;
            times[often[i]] = 0;
        }
}

/* A value that is common becomes only a symbol. For any other, its change is stored. */
GENERIC void pack_strip(const u64 *values, const u64 *changes, size_t size, uint8_t *symbols, Writer *writer) {
    Common common;
    choose_common(values, size, &common);
    put_short(writer, common.filled, COMMON_VALUES);
    for (int slot = 0; slot < COMMON_VALUES; slot++) {
        u64 value = common.values[slot], width = top_bit(value);
        if (value) put_short(writer, width, 6), put(1, writer, value ^ (u64)1 << width, width);
    }
    size_t i = EITHER_VECTORS(pack_strip, values, changes, size, &common, symbols, writer);
    Writer w = *writer;
    for (; i < size; i++) {
        u64 value = values[i],
            slot = common.values[first_slot(value)] == value ? first_slot(value) : second_slot(value);
        u64 is_common = (common.values[slot] == value) & (value != 0), change = changes[i] & (is_common - 1);
        u64 width = top_bit(change), any = change != 0;
        symbols[i] = width + any + ((FIRST_COMMON + slot) & -is_common);
        put(1, &w, change ^ any << width, width);
    }
    *writer = w;
}

GENERIC bool unpack_strip(const uint8_t *symbols, Bytes bits, size_t size, u64 *values) {
    Reader reader = {bits.data, 0, bits.size};
    Common common = {get_low(&reader, COMMON_VALUES)};
    for (int slot = 0; slot < COMMON_VALUES; slot++) {
        if (!(common.filled >> slot & 1)) continue;
        u64 width = get_low(&reader, 6);
        common.values[slot] = (u64)1 << width | get_low(&reader, width);
    }
    size_t i = VECTORS(unpack_strip_512(symbols, size, &common, &reader, values));
    uint8_t highest = 0;
    for (size_t k = i; k < size; k++) highest = symbols[k] > highest ? symbols[k] : highest;
    if (highest >= FIRST_COMMON + COMMON_VALUES) return false;
    u64 known[FIRST_COMMON + COMMON_VALUES] = {0}; /* Each symbol's value, less its bits. */
    for (int width = 0; width < 64; width++) known[1 + width] = (u64)1 << width;
    memcpy(known + FIRST_COMMON, common.values, sizeof common.values);
    uint16_t listed[BLOCK_CELLS]; /* The rows that have bits, which are few and can't be predicted. */
    size_t count = 0;
    for (; i < size; i++) {
        u64 symbol = symbols[i];
        values[i] = known[symbol], listed[count] = i, count += symbol - 2 < FIRST_COMMON - 2;
    }
    Reader r = reader;
    for (size_t k = 0; k < count; k++) values[listed[k]] |= get_low(&r, symbols[listed[k]] - 1);
    return (r.at + 7) / 8 == bits.size;
}

/* End a stream of bits on a whole byte, and return its size. */
GENERIC size_t finish(Writer *w, uint8_t **start) {
    size_t size = w->at - *start + (w->fill > 0);
    *w = (Writer){*start += size};
    return size;
}

GENERIC bool has_any(const uint8_t *symbols, size_t size) { return memcmp(symbols, no_symbols, size); }

GENERIC size_t pack(int words, Run rows, uint8_t *out) {
    u64 links[4 * (BLOCK_CELLS + 1)], runs[BLOCK_CELLS + 1], columns[MORE_VALUES][BLOCK_CELLS];
    uint8_t symbols[(4 + 1 + STRIPS) * BLOCK_CELLS], *at = symbols, *bits = out + sizeof(Head);
    const size_t size = rows.size, link_words = words - 1;
    u64 *services = columns[0], *changes = columns[1], *places = columns[2], any[STRIPS] = {0};

    /* A row's change is a difference while what comes before it in the key is unchanged, and then an xor. */
    Tail tail = {.first_word = rows.keys[link_words]};
    services[0] = tail.first_word >> PLACE_BITS, changes[0] = places[0] = 0, runs[0] = 1;
    for (size_t i = 1; i < size; i++) {
        const u64 *key = rows.keys + i * words, word = key[link_words], above = key[-1];
        u64 differs = 0, service = word >> PLACE_BITS, flipped = word ^ above;
        for (size_t k = 0; k < link_words; k++) differs |= key[k] ^ key[k - words];
        runs[i] = differs != 0, services[i] = service;
        any[SERVICES] |= changes[i] = differs ? flipped >> PLACE_BITS : service - (above >> PLACE_BITS);
        any[PLACES] |= places[i] = (differs | flipped >> PLACE_BITS ? flipped : word - above) & PLACE_MASK;
    }
    size_t count = 0;
    for (size_t i = 0; i < size; i++) {
        size_t starts = runs[i];
        memcpy(links + count * link_words, rows.keys + i * words, 8 * link_words);
        runs[count] = i, count += starts;
    }
    runs[count] = size;
    for (size_t i = 0; i < count; i++) runs[i] = runs[i + 1] - runs[i];

    Head head = {count, {(count - 1) * link_words, (count + 1) / 2, (size + 1) / 2}};
    uint8_t *starts[ROW_STREAMS];
    for (int k = 0; k < FIRST_STRIP; at += head.symbol_bytes[k++]) starts[k] = at;
    bits += tail.bit_bytes[0] =
        pack_block(link_words, (Run){links, runs, count}, (Streams){starts[TAGS], starts[RUNS], bits});
    Writer w = {bits};
    pack_counts(rows.counts, size, starts[PACKETS], &w);
    tail.bit_bytes[PACKETS - RUNS] = finish(&w, &bits);
    for (int k = 0; k < STRIPS; k++) {
        for (size_t i = 0; k == FIRST_VALUE && i < size; i++)
            for (int j = 0; j < MORE_VALUES; j++)
                any[FIRST_VALUE + j] |= columns[j][i] = rows.more[i * MORE_VALUES + j];
        starts[FIRST_STRIP + k] = at;
        if (!any[k]) continue;
        const u64 *values = k == SERVICES ? services : k == PLACES ? places : columns[k - FIRST_VALUE];
        pack_strip(values, k == SERVICES ? changes : values, size, at, &w);
        tail.bit_bytes[FIRST_STRIP + k - RUNS] = finish(&w, &bits), at += head.symbol_bytes[FIRST_STRIP + k] = size;
    }
    memcpy(bits, &tail, sizeof tail), bits += sizeof tail;
    for (int k = 0; k < ROW_STREAMS; bits += head.symbol_bytes[k++]) {
        if (!has_any(starts[k], head.symbol_bytes[k])) head.symbol_bytes[k] = 0;
        size_t framed = k >= FIRST_STRIP ? huffman_frame(starts[k], head.symbol_bytes[k], bits) : 0;
        if (framed) head.symbol_bytes[k] = framed;
        else memcpy(bits, starts[k], head.symbol_bytes[k]);
    }
    memcpy(out, &head, sizeof head);
    return bits - out;
}

/* Writes a whole block, and returns its size. The symbols that it leaves as they are may yet be compressed. */
CLONED size_t pack_rows(int words, Run rows, uint8_t *out) {
    return words == 2 ? pack(2, rows, out) : pack(5, rows, out);
}

/* A block whose sizes have been checked. Stream `k` of bits goes with stream `k` of symbols, from RUNS on. */
typedef struct {
    size_t rows, links;
    u64 first_word;
    Bytes bits[ROW_STREAMS];
    uint8_t *symbols[ROW_STREAMS];
} Parts;

/* Find the streams, and unpack the links with their runs, which may yet be wrong. */
static bool open_block(int link_words, const StoredRows *block, size_t size, Parts *parts, u64 *links, u64 *runs) {
    Head head;
    Tail tail;
    if (block->bits.size < sizeof head + sizeof tail) return false;
    memcpy(&head, block->bits.data, sizeof head);
    memcpy(&tail, block->bits.data + block->bits.size - sizeof tail, sizeof tail);
    *parts = (Parts){size, head.links, tail.first_word};
    size_t count = head.links, at = sizeof head, end = block->bits.size - sizeof tail;
    const size_t sizes[] = {(count - 1) * link_words, (count + 1) / 2, (size + 1) / 2, size};
    for (int k = 0; k < ROW_STREAMS; at += parts->bits[k++].size) {
        parts->bits[k] = (Bytes){block->bits.data + at, k ? tail.bit_bytes[k - RUNS] : 0};
        if (parts->bits[k].size > end - at) return false;
        if (block->symbols[k].size && block->symbols[k].size != sizes[least(k, FIRST_STRIP)]) return false;
        parts->symbols[k] = block->symbols[k].size ? block->symbols[k].data : (uint8_t *)no_symbols;
    }
    Streams streams = {parts->symbols[TAGS], parts->symbols[RUNS], parts->bits[RUNS].data};
    return count - 1 < size && at == end &&
           unpack_block(link_words, streams, parts->bits[RUNS].size, (Run){links, runs, count});
}

/* Unpack the packets or a strip. */
CLONED static bool unpack_stream(const Parts *parts, int k, u64 *values) {
    Reader r = {parts->bits[k].data, 0, parts->bits[k].size};
    if (k == PACKETS) return unpack_counts(parts->symbols[k], parts->rows, &r, values), (r.at + 7) / 8 == r.size;
    if (parts->symbols[k] == no_symbols) return memset(values, 0, 8 * parts->rows);
    return unpack_strip(parts->symbols[k], parts->bits[k], parts->rows, values);
}

/* Make each row's key. Minutes have one service and a leaf's rows one place, so either strip may be passed over. */
GENERIC void join_keys(int words, bool has_services, bool has_places, const Parts *parts, const uint8_t *starts,
                       const u64 *links, u64 strips[][BLOCK_CELLS], Run out) {
    const uint8_t *kinds = parts->symbols[FIRST_STRIP + SERVICES];
    const size_t link_words = words - 1;
    u64 service = parts->first_word >> PLACE_BITS, place = parts->first_word & PLACE_MASK, *key = out.keys;
    for (size_t i = 0, link = -link_words; i < out.size; i++, key += words) {
        /* Adding and xor differ by the carries. */
        u64 is_new = -(u64)starts[i], old = service, kept = service & -(u64)(kinds[i] < FIRST_COMMON);
        if (has_services) service = kept + strips[SERVICES][i] - (2 * (kept & strips[SERVICES][i]) & is_new);
        if (has_places)
            place += strips[PLACES][i] - (2 * (place & strips[PLACES][i]) & (is_new | -(u64)(service != old)));
        link += link_words & is_new;
        memcpy(key, links + link, 8 * link_words), key[link_words] = service << PLACE_BITS | (place & PLACE_MASK);
    }
}

/* Mark each row with which a link starts. */
static bool find_starts(const Parts *parts, const u64 *runs, uint8_t *starts) {
    memset(starts, 0, parts->rows);
    size_t end = 0;
    for (size_t i = 0; i < parts->links; end += runs[i++]) {
        if (RARELY(runs[i] - 1 >= parts->rows - end)) return false;
        starts[end] = 1;
    }
    return end == parts->rows;
}

GENERIC bool unpack(int words, const StoredRows *block, Run out) {
    u64 links[4 * BLOCK_CELLS], columns[MORE_VALUES][BLOCK_CELLS], *runs = columns[2];
    uint8_t starts[BLOCK_CELLS];
    const size_t size = out.size, link_words = words - 1;
    Parts parts;
    if (!open_block(link_words, block, size, &parts, links, runs) || !find_starts(&parts, runs, starts) ||
        !unpack_stream(&parts, FIRST_STRIP + SERVICES, columns[SERVICES]) ||
        !unpack_stream(&parts, FIRST_STRIP + PLACES, columns[PLACES]))
        return false;

    if (parts.symbols[FIRST_STRIP + SERVICES] == no_symbols)
        join_keys(words, false, true, &parts, starts, links, columns, out);
    else if (parts.symbols[FIRST_STRIP + PLACES] == no_symbols)
        join_keys(words, true, false, &parts, starts, links, columns, out);
    else join_keys(words, true, true, &parts, starts, links, columns, out);
    /* Whatever the strips held, it is enough that the keys rise. */
    u64 falls = 0, all = out.keys[link_words];
    for (size_t i = 1; i < size; i++) {
        u64 word = out.keys[i * words + link_words];
        falls |= !starts[i] & (word <= out.keys[i * words - 1]), all |= word;
    }
    if (falls || all & block->stamp.clear) return false;
    for (size_t i = 0; block->stamp.bits && i < size; i++) out.keys[i * words + link_words] |= block->stamp.bits;

    if (!unpack_stream(&parts, PACKETS, out.counts)) return false;
    for (int k = 0; k < MORE_VALUES; k++)
        if (!unpack_stream(&parts, FIRST_STRIP + FIRST_VALUE + k, columns[k])) return false;
    for (size_t i = 0; i < size; i++)
        for (int k = 0; k < MORE_VALUES; k++) out.more[i * MORE_VALUES + k] = columns[k][i];
    return true;
}

CLONED bool unpack_rows(int words, const StoredRows *block, Run out) {
    return words == 2 ? unpack(2, block, out) : unpack(5, block, out);
}

GENERIC int64_t add_runs(int words, const u64 *totals, size_t links, Run out) {
    size_t n = 0;
    for (size_t i = 0, end = 0; i < links; i++) {
        size_t run = out.counts[i];
        if (RARELY(run > out.size - end)) return MALFORMED;
        u64 sum = totals[end + run] - totals[end];
        for (int k = 0; k < words; k++) out.keys[n * words + k] = out.keys[i * words + k];
        out.counts[n] = sum, n += sum != 0, end += run;
        if (RARELY(i + 1 == links && end != out.size)) return MALFORMED;
    }
    return n;
}

/* Clear the values of the rows that fail a sieve. A place follows its service, so it needs both strips. */
CLONED static bool sift(Bytes given, const Parts *parts, const u64 *runs, u64 *values) {
    u64 words[BLOCK_CELLS], places[BLOCK_CELLS];
    uint8_t starts[BLOCK_CELLS];
    const Sieve *marked = (const Sieve *)given.data, sieve = *marked;
    const size_t last_tap = given.size - sizeof sieve - 1, size = parts->rows;
    const bool has_places = last_tap || !marked->taps[0] || sieve.hours != UINT32_MAX;
    if (!find_starts(parts, runs, starts) || !unpack_stream(parts, FIRST_STRIP + SERVICES, words) ||
        (has_places && !unpack_stream(parts, FIRST_STRIP + PLACES, places)))
        return false;
    const uint8_t *kinds = parts->symbols[FIRST_STRIP + SERVICES];
    u64 service = parts->first_word >> PLACE_BITS, place = parts->first_word & PLACE_MASK;
    for (size_t i = 0; i < size; i++) { /* As in `join_keys`. */
        u64 is_new = -(u64)starts[i], old = service, kept = service & -(u64)(kinds[i] < FIRST_COMMON);
        service = kept + words[i] - (2 * (kept & words[i]) & is_new), words[i] = service << PLACE_BITS;
        if (!has_places) continue;
        place += places[i] - (2 * (place & places[i]) & (is_new | -(u64)(service != old)));
        u64 is_marked = marked->taps[least((place & PLACE_MASK) >> HOUR_BITS, last_tap)];
        values[i] &= -(is_marked & sieve.hours >> place % (1 << HOUR_BITS) & 1);
    }
    for (size_t i = 0; i < size; i++)
        values[i] &= -(u64)(((words[i] & sieve.patterns[0].mask) == sieve.patterns[0].value) |
                            ((words[i] & sieve.patterns[1].mask) == sieve.patterns[1].value));
    return true;
}

/* Unpack only a block's links and one of its values, and add that up by link, leaving out zeros.
 * `words` are a link's, and `out` has the size of the rows. Returns how many links it has written. */
int64_t unpack_links(int words, const Stored *block, Run out) {
    u64 totals[1 + BLOCK_CELLS], column = block->rows.column;
    Parts parts;
    if (!open_block(words, &block->rows, out.size, &parts, out.keys, out.counts) ||
        !is_as_named(words, slice(words, out, 0, parts.links), block) ||
        !unpack_stream(&parts, column ? FIRST_STRIP + FIRST_VALUE + column - 1 : PACKETS, totals + 1) ||
        (block->rows.sieve.size && !sift(block->rows.sieve, &parts, out.counts, totals + 1)))
        return MALFORMED;
    u64 total = totals[0] = 0;
    bool wraps = false;
    for (size_t i = 1; i <= out.size; i++) wraps |= __builtin_add_overflow(total, totals[i], &total), totals[i] = total;
    /* A difference of totals is right unless one link's own sum overflows, which only then needs a look. */
    for (size_t i = 0, at = 0; RARELY(wraps) && i < parts.links; i++)
        for (u64 left = out.counts[i], sum = 0; left-- && at < out.size; at++)
            if (__builtin_add_overflow(sum, totals[at + 1] - totals[at], &sum)) return OVERFLOWED;
    return words == 1 ? add_runs(1, totals, parts.links, out) : add_runs(4, totals, parts.links, out);
}
