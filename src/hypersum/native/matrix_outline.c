/* What a summary needs from cells: fingerprints, rows' totals and top lists. */
#include "matrix.h"

enum { FOLD_CELLS = 1024, RANKED_ROWS = 128 };

/* SplitMix64's step. Stored fingerprints depend on it, so it can never change. */
GENERIC u64 mix(u64 x) {
    x += GOLDEN;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9u;
    x = (x ^ x >> 27) * 0x94D049BB133111EBu;
    return x ^ x >> 31;
}

GENERIC u64 sum_hashes(int words, bool transposed, Run cells) {
    u64 sum = 0;
    for (size_t i = 0; i < cells.size; i++) {
        u64 hash = 0;
        for (int k = 0; k < words; k++) {
            u64 word = cells.keys[i * words + (transposed ? (k + words / 2) % words : k)];
            hash = mix(hash ^ (transposed && words == 1 ? word << 32 | word >> 32 : word));
        }
        sum += cells.counts ? hash * cells.counts[i] : hash;
    }
    return sum;
}

GENERIC u64 odd(u64 x) { return mix(x) | 1; }

/* The table's fingerprint, which changes with every field and every value. docs/formats.md defines it. */
GENERIC u64 sum_terms(int words, int hashing, Run cells) {
    u64 sum = 0;
    for (size_t i = 0; i < cells.size; i++) {
        const u64 *key = cells.keys + i * words, *more = cells.more + i * MORE_VALUES, last = key[words - 1];
        u64 hash = 0, weight = cells.counts[i];
        for (int k = 0; k < MORE_VALUES; k++) weight += odd((u64)1 << (32 + k)) * more[k];
        for (int k = 0; k < words - 1; k++)
            hash = mix(hash ^ (hashing != BY_DESTINATION ? key[k] : words == 2 ? *key << 32 | *key >> 32 : key[k ^ 2]));
        if (hashing < TAP_MINUTES)
            sum += weight * mix(hash ^ last >> 21) * odd(1 << 16 | (last >> 5 & 0xffff)) * odd(last & 31);
        else sum += weight * (hashing == TAP_MINUTES ? 1 : hash) * odd((1 << 16) + (last >> 11)) * odd(last & 0x7ff);
    }
    return sum;
}

#define TERMS(kind) (words == 2 ? sum_terms(2, kind, cells) : sum_terms(5, kind, cells))

CLONED u64 fingerprint(int words, int hashing, Run cells) {
    if (cells.more && hashing >= TAP_MINUTES)
        return hashing == TAP_MINUTES ? TERMS(TAP_MINUTES) : TERMS(DESTINATION_MINUTES);
    if (cells.more) return hashing ? TERMS(BY_DESTINATION) : TERMS(BY_SOURCE);
    if (!cells.counts) return FOR_WIDTH(sum_hashes, words, false, cells);
    return hashing ? FOR_WIDTH(sum_hashes, words, true, cells) : FOR_WIDTH(sum_hashes, words, false, cells);
}

GENERIC int64_t fold(int words, Run cells, u64 *ends, u64 *totals) {
    size_t row = 0;
    u64 total = 0;
    bool overflowed = false;
    for (size_t i = words == 1 ? VECTORS(fold_512(cells, ends, totals, &row, &total)) : 0; i < cells.size; i++) {
        const u64 *key = cells.keys + i * words, *next = i + 1 < cells.size ? key + words : key;
        overflowed |= __builtin_add_overflow(total, cells.counts[i], &total);
        ends[row] = i + 1, totals[row] = total;
        row += rows_differ(words, key, next);
    }
    return overflowed ? TOTAL_OVERFLOWED : (int64_t)(cells.size ? row + 1 : 0);
}

int64_t fold_rows(int words, Run cells, u64 *ends, u64 *totals) { return FOR_WIDTH(fold, words, cells, ends, totals); }

GENERIC bool is_weaker(const Ranked *a, const Ranked *b) {
    return (a->value < b->value) | ((a->value == b->value) & (a->turn > b->turn));
}

/* Puts an entry at or below a free place of the heap. */
static void sink(Ranked *heap, size_t length, size_t at, Ranked entry) {
    for (size_t child; (child = 2 * at + 1) < length; heap[at] = heap[child], at = child) {
        child += child + 1 < length && is_weaker(heap + child + 1, heap + child);
        if (!is_weaker(heap + child, &entry)) break;
    }
    heap[at] = entry;
}

void enter(int words, Top *top, const u64 *key, u64 value) {
    size_t length = 1 + least(top->length - 1, TOP - 1);
    Ranked entry = {value, top->size++}, *heap = top->entries;
    memcpy(entry.key, key, 8 * words);
    if (entry.turn >= length) sink(heap, length, 0, entry);
    else heap[entry.turn] = entry;
    for (size_t at = top->size == length ? length / 2 : 0; at--;) sink(heap, length, at, heap[at]);
    if (top->size >= length) top->to_beat = heap->value;
}

/* Take in up to RANKED_ROWS whole rows. Row i starts at cell `ends[i]`, after `totals[i]` packets.
 * Few rows are long or enter a top list, so a pass that vectorizes deals with the others. */
GENERIC void rank_rows(int words, const u64 *keys, const u64 *ends, const u64 *totals, size_t rows, Outline *out) {
    u64 bins = 0, most_packets = 0, most_degree = 0; /* A byte for each of the histogram's first 8 bins. */
    for (size_t i = 0; i < rows; i++) {
        u64 packets = totals[i + 1] - totals[i], degree = ends[i + 1] - ends[i];
        bins += (u64)(degree < 256) << (8 * top_bit(degree) & 63);
        most_packets = packets > most_packets ? packets : most_packets;
        most_degree = degree > most_degree ? degree : most_degree;
    }
    for (int bin = 0; bin < 8; bin++) out->histogram[bin] += bins >> 8 * bin & 255;
    if (most_packets <= out->by_packets.to_beat && most_degree <= least(out->by_degree.to_beat, 255)) return;
    for (size_t i = 0; i < rows; i++) {
        u64 packets = totals[i + 1] - totals[i], degree = ends[i + 1] - ends[i];
        const u64 *key = keys + (ends[i + 1] - 1) * words;
        if (RARELY(degree >= 256)) out->histogram[top_bit(degree)]++;
        if (RARELY(packets > out->by_packets.to_beat)) enter(words, &out->by_packets, key, packets);
        if (RARELY(degree > out->by_degree.to_beat)) enter(words, &out->by_degree, key, degree);
    }
}

static Row row_at(int words, const u64 *keys, const u64 *ends, const u64 *totals, size_t i) {
    Row row = {totals[i + 1] - totals[i], ends[i + 1] - ends[i]};
    memcpy(row.key, keys + (ends[i + 1] - 1) * words, 8 * words);
    return row;
}

/* Take in whole rows. The very first is kept apart. */
CLONED static void close_rows(int words, const u64 *keys, const u64 *ends, const u64 *totals, size_t rows,
                              Outline *out) {
    size_t row = rows && !out->first.degree;
    if (row) out->first = row_at(words, keys, ends, totals, 0);
    for (; row < rows; row += RANKED_ROWS)
        rank_rows(words, keys, ends + row, totals + row, least(rows - row, RANKED_ROWS), out);
}

/* Cells with services are summarized by their links, so that their fingerprint is that of the receipts. */
static bool outline_links(int words, Run cells, Outline *out) {
    u64 links[4 * FOLD_CELLS];
    for (size_t start = 0; start < cells.size; start += FOLD_CELLS) {
        Run batch = {links, cells.counts + start, least(FOLD_CELLS, cells.size - start)};
        for (int k = 0; k < words; k++)
            for (size_t i = 0; i < batch.size; i++) links[i * words + k] = cells.keys[(start + i) * (words + 1) + k];
        if (!outline(words, batch, out)) return false;
    }
    return true;
}

/* The table has only totals. The halves of the counts are added apart, which vectorizes. */
GENERIC bool outline_table(int words, Run cells, Outline *out) {
    for (size_t start = 0; start < cells.size; start += FOLD_CELLS) {
        Run batch = slice(words, cells, start, least(start + FOLD_CELLS, cells.size));
        u64 low = 0, high = 0;
        for (size_t i = 0; i < batch.size; i++) low += (uint32_t)batch.counts[i], high += batch.counts[i] >> 32;
        unsigned __int128 packets = ((unsigned __int128)high << 32) + low + out->packets;
        if (packets >> 64) return false;
        out->packets = packets, out->cells += batch.size, out->fingerprint += fingerprint(words, out->hashing, batch);
    }
    return true;
}

CLONED bool outline(int words, Run cells, Outline *restrict out) {
    if (cells.more) return outline_table(words, cells, out);
    if (words != LINK_WORDS(words)) return outline_links(words - 1, cells, out);
    u64 ends[1 + FOLD_CELLS], totals[1 + FOLD_CELLS];
    for (size_t start = 0; start < cells.size; start += FOLD_CELLS) {
        Run batch = slice(words, cells, start, least(start + FOLD_CELLS, cells.size));
        Row open = out->last;
        if (open.degree && rows_differ(words, open.key, batch.keys)) {
            close_rows(words, open.key, (u64[]){1 - open.degree, 1}, (u64[]){0, open.packets}, 1, out);
            open.degree = open.packets = 0;
        }
        ends[0] = -open.degree, totals[0] = -open.packets; /* The row started before the batch. */
        int64_t rows = fold_rows(words, batch, ends + 1, totals + 1);
        if (rows < 0 || __builtin_add_overflow(out->packets, totals[rows], &out->packets)) return false;
        close_rows(words, batch.keys, ends, totals, rows - 1, out);
        out->last = row_at(words, batch.keys, ends, totals, rows - 1);
        u64 largest = 0;
        for (size_t i = 0; i < batch.size; i++) largest = batch.counts[i] > largest ? batch.counts[i] : largest;
        for (size_t i = 0; i < batch.size && largest > out->by_count.to_beat; i++)
            if (batch.counts[i] > out->by_count.to_beat)
                enter(words, &out->by_count, batch.keys + i * words, batch.counts[i]);
        out->cells += batch.size, out->fingerprint += fingerprint(words, out->hashing, batch);
    }
    return true;
}
