/* Sorting and adding the table's rows whose keys have two words.
 *
 * A row is three times as large as a link. So only keys are put in order, and the values are then fetched once. */
#include "matrix.h"

enum { AHEAD = 48, FEW = 8, POSITION_BITS = 40 };
#define POSITION(ref) ((ref) & (((u64)1 << POSITION_BITS) - 1))

GENERIC Order part_of(Order order, size_t from, size_t to) {
    return (Order){order.high + from, order.low + from, order.ref + from, to - from};
}

/* Two orders of so many rows fit in the room for as many rows of the table. */
GENERIC Order first_in(Run room, size_t size) {
    return (Order){room.more, room.more + size, room.more + 2 * size, size};
}
GENERIC Order second_in(Run room, size_t size) { return (Order){room.keys, room.keys + size, room.counts, size}; }

GENERIC bool is_below(Order a, size_t i, Order b, size_t j) {
    return ((unsigned __int128)a.high[i] << 64 | a.low[i]) < ((unsigned __int128)b.high[j] << 64 | b.low[j]);
}

GENERIC void move(Order from, size_t i, Order to, size_t n) {
    to.high[n] = from.high[i], to.low[n] = from.low[i], to.ref[n] = from.ref[i];
}

/* The vector loops keep the highest key there is for the end of a run. No real row has it. */
GENERIC bool is_highest(Order order, size_t i) { return !~(order.high[i] & order.low[i]); }

/* Merge the rows before `half` with the rest. Neither run is empty. */
static void merge(Order rows, size_t half, Order out) {
    Order a = part_of(rows, 0, half), b = part_of(rows, half, rows.size);
    if (!is_highest(a, a.size - 1) && !is_highest(b, b.size - 1) && VECTORS(merge_512(a, b, out))) return;
    /* Each step waits for the one before, so both ends are stepped in turn. So many steps can't pass a run's end. */
    size_t i = 0, j = half, i_end = half, j_end = rows.size, n = 0, n_end = rows.size;
    for (size_t steps; (steps = least(i_end - i, j_end - j));)
        for (const size_t stop = n + steps; n < stop;) {
            size_t from_b = is_below(rows, j, rows, i);
            move(rows, i + ((j - i) & -from_b), out, n++), i += 1 - from_b, j += from_b;
            size_t from_a = is_below(rows, j_end - 1, rows, i_end - 1);
            i_end -= from_a, j_end -= 1 - from_a, move(rows, j_end + ((i_end - j_end) & -from_a), out, --n_end);
        }
    while (i < i_end) move(rows, i++, out, n++);
    while (j < j_end) move(rows, j++, out, n++);
}

/* Sort `rows` into `out`, which is either `rows` or as large as `spare`. */
static void sort(Order rows, Order out, Order spare) {
    if (rows.size <= FEW && VECTORS(sort_few_512(rows, out))) return;
    if (rows.size == 1) return move(rows, 0, out, 0);
    size_t half = rows.size > FEW ? (rows.size / 2 + FEW - 1) / FEW * FEW : rows.size / 2, size = rows.size;
    sort(part_of(rows, 0, half), part_of(spare, 0, half), part_of(out, 0, half));
    sort(part_of(rows, half, size), part_of(spare, half, size), part_of(out, half, size));
    merge(part_of(spare, 0, size), half, out);
}

/* Write the rows in this order, adding neighbours with one key. A `ref` is a part's number, above a position.
 * Several parts are each read in order, so only a lone one needs prefetching. */
GENERIC int64_t fetch(Order order, const Run *restrict parts, bool is_one, Run out) {
    u64 sums[1 + MORE_VALUES] = {0}, high = ~*order.high, low = 0;
    size_t n = -1;
    for (size_t i = 0; i < order.size; i++) {
        const u64 ref = order.ref[i];
        const Run *part = parts + (is_one ? 0 : ref >> POSITION_BITS);
        if (is_one) {
            const u64 soon = order.ref[least(i + AHEAD, order.size - 1)], *later = part->more + soon * MORE_VALUES;
            __builtin_prefetch(part->counts + soon), __builtin_prefetch(later), __builtin_prefetch(later + 2);
        }
        const u64 *more = part->more + POSITION(ref) * MORE_VALUES, count = part->counts[POSITION(ref)];
        u64 kept = -(u64)!((order.high[i] ^ high) | (order.low[i] ^ low));
        high = order.high[i], low = order.low[i], n += 1 + kept;
        for (int k = 0; k <= MORE_VALUES; k++)
            if (RARELY(__builtin_add_overflow(sums[k] & kept, k ? more[k - 1] : count, sums + k))) return OVERFLOWED;
        out.keys[2 * n] = high, out.keys[2 * n + 1] = low, out.counts[n] = sums[0];
        for (int k = 0; k < MORE_VALUES; k++) out.more[n * MORE_VALUES + k] = sums[1 + k];
    }
    return n + 1;
}

CLONED static void order_parts(const Run *parts, size_t first, size_t count, Order out, Order spare) {
    if (count == 1) {
        const u64 *restrict keys = parts[first].keys;
        u64 *restrict high = out.high, *restrict low = out.low, *restrict ref = out.ref;
        for (size_t i = 0; i < out.size; i++)
            high[i] = keys[2 * i], low[i] = keys[2 * i + 1], ref[i] = first << POSITION_BITS | i;
        for (size_t i = 0; i < least(out.size, BLOCK_CELLS); i += 8) {
            __builtin_prefetch(parts[first].counts + i, 0, 2);
            for (int k = 0; k < MORE_VALUES; k++) __builtin_prefetch(parts[first].more + i * MORE_VALUES + 8 * k, 0, 2);
        }
        return;
    }
    size_t cut = half_of(parts + first, count), half = size_of(parts + first, cut), size = out.size;
    order_parts(parts, first, cut, part_of(spare, 0, half), part_of(out, 0, half));
    order_parts(parts, first + cut, count - cut, part_of(spare, half, size), part_of(out, half, size));
    merge(part_of(spare, 0, size), half, out);
}

/* As `add_parts`, which takes fewer than 2^24 of them. */
int64_t add_rows(const Run *parts, size_t count, Run out, Run spare) {
    size_t size = size_of(parts, count);
    order_parts(parts, 0, count, first_in(spare, size), second_in(spare, size));
    return fetch(first_in(spare, size), parts, false, out);
}

/* As `sort_ranked`, for at least one row. */
int64_t sort_rows(bool swapped, Run rows, const u64 *ranked, Run out, Run spare) {
    const size_t size = rows.size;
    const u64 positions = (2ull << top_bit(size)) - 1;
    Order order = first_in(spare, size), other = second_in(spare, size);
    for (size_t i = 0; i < size; i++) {
        size_t from = ranked[i] & positions;
        if (RARELY(from >= size)) return MALFORMED;
        __builtin_prefetch(rows.keys + 2 * least(ranked[least(i + AHEAD, size - 1)] & positions, size - 1));
        u64 link = rows.keys[2 * from];
        order.high[i] = swapped ? link << 32 | link >> 32 : link, order.low[i] = rows.keys[2 * from + 1],
        order.ref[i] = from;
    }
    for (size_t i = 1; i < size; i++) {
        if (!RARELY(is_below(order, i, order, i - 1))) continue;
        size_t from = i - 1;
        while (from && (ranked[from - 1] ^ ranked[i]) <= positions) from--;
        while (i + 1 < size && (ranked[i + 1] ^ ranked[i]) <= positions) i++;
        Order tied = part_of(order, from, ++i);
        sort(tied, tied, other);
    }
    return fetch(order, &rows, true, out);
}

/* For each row, a word that starts with the bits in which the keys differ, and ends with its position. */
CLONED size_t rank_words(const u64 *restrict keys, size_t size, u64 *restrict out) {
    u64 high = 0, low = 0, positions = (2ull << top_bit(size)) - 1;
    for (size_t i = 0; i < size; i++) high |= keys[2 * i] ^ keys[0], low |= keys[2 * i + 1] ^ keys[1];
    u64 high_shift = 63 - top_bit(high), low_shift = 63 - top_bit(low);
    u64 taken = high ? top_bit(high) + 1 - __builtin_ctzll(high) : 0, rest = taken < 64 ? UINT64_MAX : 0;
    for (size_t i = 0; i < size; i++)
        out[i] =
            (((keys[2 * i] & high) << high_shift | (keys[2 * i + 1] & rest) << low_shift >> taken % 64) & ~positions) |
            i;
    return size;
}
