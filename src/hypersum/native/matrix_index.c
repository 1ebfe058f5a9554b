/* Writes, searches and merges the maps of a tile's index. No byte of a map is trusted before its checksum. */
#include "matrix_index.h"

enum { BATCH = 64, CHUNK = 1024 };

typedef struct {
    const uint8_t *bits;
    const u64 *first;
    uint8_t widths[8];
} Group;

typedef u64 Values[VALUES]; /* Packets, and a row's degree. A cell's second value is 1. */

GENERIC u64 word_at(const uint8_t *bytes) {
    u64 word;
    return memcpy(&word, bytes, 8), word;
}

GENERIC u64 field(const uint8_t *bits, unsigned width, unsigned entry) {
    return word_at(bits + entry * width / 8) >> entry * width % 8 & (((1ull << (width & 63)) - 1) | -(u64)(width >> 6));
}

/* A column holds the first word's distance from the group's first key, the bits in which another word differs from
 * that key's, or a value less one. */
GENERIC u64 reduced(int words, int column, u64 first, u64 value) {
    return column >= words ? value - 1 : column ? value ^ first : value - first;
}

GENERIC u64 restored(int words, int column, const u64 *first, u64 value) {
    return column >= words ? value + 1 : column ? value ^ first[column] : value + first[0];
}

GENERIC u64 *firsts_of(const Map *map) { return (u64 *)map->data; }
/* In words from the map's start. One more place than there are groups says where the last one ends. */
GENERIC uint32_t *places_of(int words, const Map *map) {
    return (uint32_t *)(firsts_of(map) + groups_of(map->entries) * words);
}

GENERIC u64 folded_product(u64 a, u64 b) {
    unsigned __int128 product = (unsigned __int128)a * b;
    return (u64)product ^ (u64)(product >> 64);
}

/* `next` is the first key of the next group, or the last group's own. */
GENERIC u64 checksum(int words, u64 seed, const u64 *first, const u64 *next, const uint8_t *group, size_t size) {
    u64 a = seed ^ GOLDEN, b = folded_product(a, 0xBF58476D1CE4E5B9u), sum = size;
#define TAKE(one, other) sum += folded_product((one) ^ (a += GOLDEN), (other) ^ (b += 0x94D049BB133111EBu))
    for (int k = 0; k < words; k++) TAKE(first[k], next[k]);
    for (size_t at = 8; at + 8 < size; at += 16) TAKE(word_at(group + at), word_at(group + at + 8));
    return TAKE(word_at(group + size - 8), 0);
}

/* Returns false unless the group lies within the map and matches its checksum. */
GENERIC bool open_group(int words, const Map *map, size_t number, Group *out) {
    const uint32_t *place = places_of(words, map) + number;
    size_t start = 8 * (size_t)place[0], end = 8 * (size_t)place[1], needed = GROUP_HEAD;
    if (RARELY(start + GROUP_HEAD > end || end + 8 > map->size)) return false;
    const uint8_t *group = map->data + start;
    out->bits = group + GROUP_HEAD, out->first = firsts_of(map) + number * words;
    memcpy(out->widths, group + 8, 8);
    for (int column = 0; column < words + VALUES; column++) needed += GROUP / 8 * out->widths[column];
    const u64 *next = out->first + words * (number + 1 < groups_of(map->entries));
    return needed <= end - start &&
           word_at(group) == checksum(words, map->seed + number, out->first, next, group, end - start);
}

GENERIC void read_entry(int words, const Group *group, unsigned entry, int columns, u64 *out) {
    const uint8_t *bits = group->bits;
    for (int column = 0; column < columns; bits += GROUP / 8 * group->widths[column++])
        out[column] = restored(words, column, group->first, field(bits, group->widths[column], entry));
}

/* Sets each key's group, which is the last that starts at or before it, or else the first. */
GENERIC void find_groups(int words, Map *map, const u64 *keys, size_t count, size_t *found) {
    const u64 *firsts = firsts_of(map), *last = keys + (count - 1) * words;
    size_t low = map->reached, left = groups_of(map->entries) - low, span = 1;
    while (span < left && !less(words, last, firsts + (low + span) * words)) span *= 2;
    span = least(span, left);
    for (size_t i = 0; span < 16 * count && i < span * words; i += 8) __builtin_prefetch(firsts + low * words + i);
    for (size_t i = 0; i < count; i++) found[i] = low;
    for (size_t half; (half = span / 2); span -= half)
        for (size_t i = 0; i < count; i++)
            found[i] += half & -(size_t)!less(words, keys + i * words, firsts + (found[i] + half) * words);
    map->reached = found[count - 1];
}

/* Fills in the values of those sorted keys that the map has, unless they have some already. The searches of a batch
 * go in step and don't branch, so that their cache misses overlap. */
GENERIC bool search(int words, Map *map, const u64 *all_keys, size_t size, Values *values) {
    const uint32_t *places = places_of(words, map);
    for (size_t next = 0; next < size;) {
        size_t which[BATCH], numbers[BATCH], count = 0;
        u64 keys[BATCH * 4], entry[MOST_COLUMNS];
        Group groups[BATCH];
        unsigned at[BATCH] = {0};
        for (; next < size && count < BATCH; count += !values[next++][0])
            which[count] = next, memcpy(keys + count * words, all_keys + next * words, 8 * words);
        if (!count) break;
        find_groups(words, map, keys, count, numbers);
        for (size_t i = 0; i < count; i++)
            for (int line = 0; line < (words == 1 ? 4 : 12); line++)
                __builtin_prefetch((void *)((uintptr_t)map->data + 8 * (size_t)places[numbers[i]] + 64 * line));
        for (size_t i = 0; i < count; i++) {
            if (i && numbers[i] == numbers[i - 1]) groups[i] = groups[i - 1];
            else if (RARELY(!open_group(words, map, numbers[i], groups + i))) return false;
            const u64 *key = keys + i * words, *first = groups[i].first;
            if (RARELY(numbers[i] && less(words, key, first))) return false;
            if (RARELY(numbers[i] + 1 < groups_of(map->entries) && !less(words, key, first + words))) return false;
        }
        for (unsigned step = GROUP / 2; step; step /= 2)
            for (size_t i = 0; i < count; i++) {
                read_entry(words, groups + i, at[i] + step, words, entry);
                at[i] += step & -(unsigned)!less(words, keys + i * words, entry);
            }
        for (size_t i = 0; i < count; i++) {
            read_entry(words, groups + i, at[i], words + VALUES, entry);
            u64 is_there = -(u64)!memcmp(entry, keys + i * words, 8 * words);
            for (int k = 0; k < VALUES; k++) values[which[i]][k] = entry[words + k] & is_there;
        }
    }
    return true;
}

/* Sets each key's values from the newest map that has it, or to zero. */
CLONED static bool look_up(int words, Map *maps, size_t count, const u64 *keys, size_t size, Values *values) {
    memset(values, 0, size * sizeof *values);
    for (Map *map = maps; map < maps + count; map++)
        if (!FOR_WIDTH(search, words, map, keys, size, values)) return false;
    return true;
}

/* Writes a map of at most `map->entries`, and holds the entries of the group that is not yet written. */
typedef struct {
    Map *map;
    size_t groups, held, used;
    u64 columns[MOST_COLUMNS][GROUP];
} Writer;

GENERIC void begin_map(int words, Writer *writer, Map *map) {
    writer->map = map, writer->groups = writer->held = 0;
    writer->used = directory_bytes(words, groups_of(map->entries));
}

GENERIC uint8_t *pack_column(uint8_t *out, const u64 *values, unsigned width) {
    if (width == 64) return (uint8_t *)memcpy(out, values, 8 * GROUP) + 8 * GROUP;
    u64 word = 0;
    for (unsigned i = 0, used = 0; width && i < GROUP; i++) {
        word |= values[i] << used, used += width;
        memcpy(out, &word, 8);
        out += used / 8, word >>= used & 56, used %= 8;
    }
    return out;
}

GENERIC void pack_group(int words, Writer *writer, const u64 *next) {
    Map *map = writer->map;
    uint8_t *group = map->data + writer->used, *out = group + GROUP_HEAD;
    u64 *first = firsts_of(map) + writer->groups * words, head[2] = {0, 0};
    for (int column = 0; column < words + VALUES; column++) {
        u64 *values = writer->columns[column], own[GROUP], all = 0;
        for (size_t i = writer->held; i < GROUP; i++) values[i] = values[i - 1];
        if (column < words) first[column] = values[0];
        for (int i = 0; i < GROUP; i++) all |= own[i] = reduced(words, column, values[0], values[i]);
        u64 width = all >> 56 ? 64 : all ? top_bit(all) + 1 : 0; /* So that one load has a whole field. */
        head[1] |= width << 8 * column, out = pack_column(out, own, width);
    }
    size_t size = (out - group + 7) / 8 * 8;
    memset(out, 0, 8), memcpy(group, head, GROUP_HEAD);
    head[0] = checksum(words, map->seed + writer->groups, first, next ? next : first, group, size);
    memcpy(group, head, 8);
    places_of(words, map)[writer->groups++] = writer->used / 8;
    writer->used += size, writer->held = 0;
}

CLONED static void write_group(int words, Writer *writer, const u64 *next) {
    FOR_WIDTH(pack_group, words, writer, next);
}

GENERIC void put(int words, Writer *writer, const u64 *key, const u64 *values) {
    if (RARELY(writer->held == GROUP)) write_group(words, writer, key);
    size_t at = writer->held++;
    for (int k = 0; k < words + VALUES; k++) writer->columns[k][at] = k < words ? key[k] : values[k - words];
}

/* Sets the map's true entries and size. Returns false if its places are too narrow for it. */
GENERIC bool end_map(int words, Writer *writer) {
    Map *map = writer->map;
    size_t entries = writer->groups * GROUP + writer->held;
    write_group(words, writer, NULL);
    uint32_t *places = places_of(words, map);
    places[writer->groups] = writer->used / 8;
    uint8_t *groups = map->data + 8 * (size_t)places[0];
    map->entries = entries, map->size = writer->used + 8;
    size_t bytes = 4 * (writer->groups + 1);
    uint8_t *gap = (uint8_t *)memmove(places_of(words, map), places, bytes) + bytes;
    memset(gap, 0, groups - gap), memset(map->data + writer->used, 0, 8);
    return writer->used / 8 <= UINT32_MAX;
}

/* Rows that have gained cells, with the packets and the degree that each has gained. */
typedef struct {
    u64 keys[(CHUNK + 1) * 4];
    Values gains[CHUNK + 1];
} Gains;

/* A row's key in a map: an IPv4 address in the low half of its word, or an IPv6 address and two zeros. */
GENERIC void row_of(int words, const u64 *cell, u64 *row) {
    for (int k = 0; k < words; k++) row[k] = words == 1 ? cell[0] >> 32 : k < 2 ? cell[k] : 0;
}

GENERIC bool grow_rows(int words, Growth *job, Writer *writer, const Gains *rows, size_t count, bool are_last) {
    Values totals[CHUNK + 1];
    Outline *out = job->changes;
    int32_t bins[4][65] = {0}; /* The first bin is for a degree of 0. Four sets, so that increments don't queue. */
    if (!look_up(words, job->old_rows, job->runs, rows->keys, count, totals)) return false;
    for (size_t i = 0; i < count; i++) {
        bins[i % 4][top_bit(2 * totals[i][1])]--;
        u64 packets = totals[i][0] + rows->gains[i][0], degree = totals[i][1] + rows->gains[i][1];
        bins[i % 4][top_bit(2 * degree)]++;
        put(words, writer, rows->keys + i * words, (Values){packets, degree});
        bool is_last = are_last && i + 1 == count, is_first = !out->first.degree;
        if (RARELY(is_last | is_first | (packets > out->by_packets.to_beat) | (degree > out->by_degree.to_beat))) {
            Row row = {packets, degree};
            for (int k = 0; k < words; k++) row.key[k] = rows->keys[i * words + k] << (words == 1 ? 32 : 0);
            if (is_last || is_first) {
                *(is_last ? &out->last : &out->first) = row;
                continue;
            }
            if (packets > out->by_packets.to_beat) enter(words, &out->by_packets, row.key, packets);
            if (degree > out->by_degree.to_beat) enter(words, &out->by_degree, row.key, degree);
        }
    }
    for (int bin = 0; bin < 64; bin++)
        for (int set = 0; set < 4; set++) out->histogram[bin] += (int64_t)bins[set][bin + 1];
    return true;
}

GENERIC int64_t grow(int words, Growth *job) {
    Run all = job->cells;
    Outline *out = job->changes;
    Writer cell_writer, row_writer;
    Values old[CHUNK];
    Gains rows;
    size_t row_count = 1;
    for (size_t i = 1; i < all.size; i++) row_count += rows_differ(words, all.keys + (i - 1) * words, all.keys + i * words);
    job->new_cells.entries = all.size, job->new_rows.entries = row_count;
    begin_map(words, &cell_writer, &job->new_cells), begin_map(words, &row_writer, &job->new_rows);
    u64 row_packets = 0, row_cells = 0, packets = 0, fresh = 0;
    bool overflowed = false;
    const u64 *before = all.keys;
    for (size_t start = 0; start < all.size; start += CHUNK) {
        Run cells = slice(words, all, start, least(start + CHUNK, all.size));
        if (!look_up(words, job->old_cells, job->runs, cells.keys, cells.size, old)) return MALFORMED;
        size_t row = 0; /* The last chunk's last row may go on in this one. */
        row_of(words, before, rows.keys), rows.gains[0][0] = row_packets, rows.gains[0][1] = row_cells;
        for (size_t i = 0; i < cells.size; i++) {
            const u64 *key = cells.keys + i * words;
            u64 gain = cells.counts[i], count = old[i][0] + gain, is_fresh = !old[i][0];
            u64 begins = rows_differ(words, before, key);
            put(words, &cell_writer, key, (Values){count, 1});
            if (RARELY(count > out->by_count.to_beat)) enter(words, &out->by_count, key, count);
            overflowed |= __builtin_add_overflow(packets, gain, &packets), fresh += is_fresh;
            row += begins, before = key, row_of(words, key, rows.keys + row * words);
            rows.gains[row][0] = row_packets = (row_packets & (begins - 1)) + gain;
            rows.gains[row][1] = row_cells = (row_cells & (begins - 1)) + is_fresh;
        }
        bool is_last = start + CHUNK >= all.size;
        if (!grow_rows(words, job, &row_writer, &rows, row + is_last, is_last)) return MALFORMED;
        out->fingerprint += fingerprint(words, out->hashing, cells);
    }
    out->packets = packets, out->cells = fresh;
    return overflowed ? TOTAL_OVERFLOWED : end_map(words, &cell_writer) && end_map(words, &row_writer) ? 0 : MALFORMED;
}

CLONED int64_t grow_index(int words, Growth *job) { return FOR_WIDTH(grow, words, job); }

/* Reads a map in order. The entries from `at` to `held` are those of its last group that are still to come. */
typedef struct {
    const Map *map;
    size_t groups, at, held;
    u64 entries[GROUP][MOST_COLUMNS];
} Reader;

GENERIC bool refill(int words, Reader *reader) {
    Group group;
    if (reader->at < reader->held || reader->groups == groups_of(reader->map->entries)) return true;
    if (!open_group(words, reader->map, reader->groups, &group)) return false;
    for (unsigned i = 0; i < GROUP; i++) read_entry(words, &group, i, words + VALUES, reader->entries[i]);
    reader->at = 0, reader->held = least(GROUP, reader->map->entries - GROUP * reader->groups++);
    return true;
}

GENERIC int64_t overlay(int words, const Map *older, const Map *newer, Map *out) {
    Reader old = {older}, new = {newer};
    Writer writer;
    out->entries = older->entries + newer->entries;
    begin_map(words, &writer, out);
    while (refill(words, &old) && refill(words, &new)) {
        size_t i = old.at, j = new.at;
        if (i == old.held || j == new.held) {
            Reader *rest = i == old.held ? &new : &old;
            if (rest->at == rest->held) return end_map(words, &writer) ? 0 : MALFORMED;
            for (; rest->at < rest->held; rest->at++)
                put(words, &writer, rest->entries[rest->at], rest->entries[rest->at] + words);
            continue;
        }
        while (i < old.held && j < new.held) {
            const u64 *a = old.entries[i], *b = new.entries[j];
            bool takes_old = less(words, a, b), passes_old = !less(words, b, a);
            const u64 *taken = takes_old ? a : b;
            put(words, &writer, taken, taken + words);
            i += passes_old, j += !takes_old;
        }
        old.at = i, new.at = j;
    }
    return MALFORMED;
}

CLONED int64_t overlay_maps(int words, const Map *older, const Map *newer, Map *out) {
    return FOR_WIDTH(overlay, words, older, newer, out);
}
