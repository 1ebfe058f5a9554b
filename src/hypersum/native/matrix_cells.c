/* Adding and sorting cells in memory.
 *
 * Where the data decides a comparison at random, these loops select with arithmetic and don't branch. */
#include "matrix.h"

enum { LOPSIDED = 6, AHEAD = 32 };

/* Move the lower of the cells at `i` and `j` to `n`, or their sum. Returns whether it overflowed. */
GENERIC bool add_step(int words, bool more, Run a, size_t *i, Run b, size_t *j, Run out, size_t n) {
    const u64 *x = a.keys + *i * words, *y = b.keys + *j * words;
    u64 from_a = -(u64)!less(words, y, x), from_b = -(u64)!less(words, x, y);
    for (int k = 0; k < words; k++) out.keys[n * words + k] = (x[k] & from_a) | (y[k] & from_b);
    bool overflowed = __builtin_add_overflow(a.counts[*i] & from_a, b.counts[*j] & from_b, out.counts + n);
    for (int k = 0; more && k < MORE_VALUES; k++)
        overflowed |= __builtin_add_overflow(a.more[*i * MORE_VALUES + k] & from_a,
                                             b.more[*j * MORE_VALUES + k] & from_b, out.more + n * MORE_VALUES + k);
    *i -= from_a, *j -= from_b;
    return overflowed;
}

GENERIC int64_t add_in_order(int words, bool more, Run a, Run b, Run out) {
    size_t i = 0, j = 0, n = 0;
    bool lopsided = b.size > LOPSIDED * a.size;
    while (i < a.size && j < b.size) {
        /* Between two cells of a small run lie so many of a large one that this branch predicts well. */
        for (; lopsided && j + 1 < b.size && less(words, b.keys + j * words, a.keys + i * words); j++, n++) {
            memcpy(out.keys + n * words, b.keys + j * words, 8 * words);
            out.counts[n] = b.counts[j];
            if (more) memcpy(out.more + n * MORE_VALUES, b.more + j * MORE_VALUES, 8 * MORE_VALUES);
        }
        if (RARELY(add_step(words, more, a, &i, b, &j, out, n++))) return OVERFLOWED;
    }
    n += copy(words, slice(words, a, i, a.size), slice(words, out, n, out.size));
    return n + copy(words, slice(words, b, j, b.size), slice(words, out, n, out.size));
}

/* Each step waits for the one before, so two halves are stepped in turn. `a` is the smaller run. */
GENERIC int64_t add_in_halves(int words, Run a, Run b, Run out) {
    size_t a_half = a.size / 2, b_half = position(words, b.keys, b.size, a.keys + a_half * words);
    size_t i = 0, j = 0, n = 0, k = a_half, l = b_half;
    Run upper = slice(words, out, a_half + b_half, out.size);
    /* So many steps can't pass any of the four ends, which saves testing them at each. */
    for (size_t steps; (steps = least(least(a_half - i, b_half - j), least(a.size - k, b.size - l)));)
        for (size_t end = n + steps; n < end; n++)
            if (RARELY(add_step(words, false, a, &i, b, &j, out, n) || add_step(words, false, a, &k, b, &l, upper, n)))
                return OVERFLOWED;
    int64_t low =
        add_in_order(words, false, slice(words, a, i, a_half), slice(words, b, j, b_half), slice(words, out, n, n));
    int64_t high =
        add_in_order(words, false, slice(words, a, k, a.size), slice(words, b, l, b.size), slice(words, upper, n, n));
    if (low == OVERFLOWED || high == OVERFLOWED) return OVERFLOWED;
    return n + low + copy(words, slice(words, upper, 0, n + high), slice(words, out, n + low, out.size));
}

static int64_t add_two(int words, Run a, Run b, Run out) {
    if (a.size > b.size) return add_two(words, b, a, out);
    if (words == 1 && vector_bits == 512) {
        Merge m = {a, b, out};
        if (VECTORS(add_512(&m))) return OVERFLOWED;
        int64_t rest =
            add_in_order(1, false, slice(1, a, m.i, a.size), slice(1, b, m.j, b.size), slice(1, out, m.n, m.n));
        return rest == OVERFLOWED ? OVERFLOWED : (int64_t)m.n + rest;
    }
    if (words > 2 || out.more || !a.size || b.size > LOPSIDED * a.size)
        return FOR_SHAPE(add_in_order, words, out.more, a, b, out);
    return words == 1 ? add_in_halves(1, a, b, out) : add_in_halves(2, a, b, out);
}

/* A tree of merges over two or more parts, cut where it halves their cells, so that a large part is
 * passed over once. Depth first, it keeps reusing the start of `out` and `spare`, which stays cached. */
int64_t add_parts(int words, const Run *parts, size_t count, Run out, Run spare) {
    if (words == 2 && out.more && count < 1 << 24) return add_rows(parts, count, out, spare);
    size_t cut = half_of(parts, count);
    Run sides[2] = {parts[0], parts[cut]};
    for (int side = 0; side < 2; side++) {
        size_t members = side ? count - cut : cut;
        if (members == 1) continue;
        int64_t size = add_parts(words, parts + side * cut, members, spare, out);
        if (size == OVERFLOWED) return OVERFLOWED;
        sides[side] = slice(words, spare, 0, size), spare = slice(words, spare, size, spare.size);
    }
    return add_two(words, sides[0], sides[1], out);
}

/* Add `b` into the first `a_size` of `cells`, which lie before it. Only their overlap costs much. */
GENERIC int64_t join_halves(int words, bool more, Run cells, size_t a_size, Run b, Run spare) {
    size_t n = a_size, to = 0;
    const u64 *last = cells.keys + (a_size - 1) * words;
    if (!less(words, last, b.keys)) {
        size_t from = position(words, cells.keys, a_size, b.keys);
        to = 1 + position(words, b.keys, b.size - 1, last);
        int64_t added = add_in_order(words, more, slice(words, cells, from, a_size), slice(words, b, 0, to), spare);
        if (added == OVERFLOWED) return OVERFLOWED;
        n = from + copy(words, slice(words, spare, 0, added), slice(words, cells, from, from));
    }
    Run rest = slice(words, b, to, b.size), end = slice(words, cells, n, n);
    return n + (rest.keys == end.keys ? rest.size : copy(words, rest, end));
}

/* A merge sort that adds repeats as they meet. The result is left in `cells`. */
static int64_t sort_cells(int words, Run cells, Run spare) {
    if (cells.size < 2) return cells.size;
    size_t half = cells.size / 2;
    int64_t a = sort_cells(words, slice(words, cells, 0, half), spare);
    int64_t b = sort_cells(words, slice(words, cells, half, cells.size), spare);
    if (a == OVERFLOWED || b == OVERFLOWED) return OVERFLOWED;
    return FOR_SHAPE(join_halves, words, cells.more, cells, a, slice(words, cells, half, half + b), spare);
}

/* Fetch cells in the order of `ranked`, whose low bits are positions, and add neighbours with equal keys.
 * Cells whose high bits tie may be in any order, and are then sorted. */
GENERIC int64_t fetch_and_finish(int words, bool more, bool swapped, Run cells, const u64 *ranked, Run out,
                                 Run spare) {
    u64 low = (2ull << top_bit(cells.size)) - 1, before[MAX_WORDS] = {0}, count = 0, sums[MORE_VALUES] = {0};
    size_t n = 0, tied_from = 0;
    bool disordered = false;
    for (size_t i = 0; i < cells.size; i++) {
        size_t from = ranked[i] & low, soon = least(ranked[least(i + AHEAD, cells.size - 1)] & low, cells.size - 1);
        if (RARELY(from >= cells.size)) return MALFORMED;
        __builtin_prefetch(cells.keys + soon * words), __builtin_prefetch(cells.keys + soon * words + words - 1);
        if (cells.counts) __builtin_prefetch(cells.counts + soon);
        if (more) __builtin_prefetch(cells.more + soon * MORE_VALUES + 1);
        u64 key[MAX_WORDS], differing = !i;
        for (int k = 0; k < words; k++) {
            key[k] = cells.keys[from * words + (swapped && words >= 4 && k < 4 ? k ^ 2 : k)];
            if (swapped && words < 4 && !k) key[k] = key[k] << 32 | key[k] >> 32;
            differing |= key[k] ^ before[k];
        }
        disordered |= less(words, key, before), n += !!differing;
        if (RARELY(__builtin_add_overflow(count & -(u64)!differing, cells.counts ? cells.counts[from] : 1, &count)))
            return OVERFLOWED;
        for (int k = 0; k < words; k++) out.keys[(n - 1) * words + k] = before[k] = key[k];
        out.counts[n - 1] = count;
        for (int k = 0; more && k < MORE_VALUES; k++) {
            if (RARELY(
                    __builtin_add_overflow(sums[k] & -(u64)!differing, cells.more[from * MORE_VALUES + k], sums + k)))
                return OVERFLOWED;
            out.more[(n - 1) * MORE_VALUES + k] = sums[k];
        }
        bool tie_ends = (i + 1 == cells.size) | ((ranked[least(i + 1, cells.size - 1)] ^ ranked[i]) > low);
        if (RARELY(disordered & tie_ends)) {
            int64_t size = sort_cells(words, slice(words, out, tied_from, n), spare);
            if (size == OVERFLOWED) return OVERFLOWED;
            n = tied_from + size, disordered = false;
        }
        tied_from += (n - tied_from) & -(size_t)tie_ends;
    }
    return n;
}

int64_t sort_ranked(int words, bool swapped, Run cells, const u64 *ranked, Run out, Run spare) {
    if (words == 2 && out.more && cells.counts && cells.size) return sort_rows(swapped, cells, ranked, out, spare);
    return swapped ? FOR_SHAPE(fetch_and_finish, words, out.more, true, cells, ranked, out, spare)
                   : FOR_SHAPE(fetch_and_finish, words, out.more, false, cells, ranked, out, spare);
}

GENERIC int64_t fold_last_words(int words, Run cells, Stamp change, Run out) {
    u64 before[MAX_WORDS] = {0}, sums[1 + MORE_VALUES] = {0};
    size_t n = 0;
    bool overflowed = false;
    for (size_t i = 0; i < cells.size; i++) {
        u64 differing = !i;
        for (int k = 0; k < words; k++) {
            u64 word = cells.keys[i * words + k];
            if (k == words - 1) word = (word & ~change.clear) | change.bits;
            differing |= word ^ before[k], before[k] = word;
        }
        n += !!differing;
        for (int k = 0; k <= MORE_VALUES; k++)
            overflowed |= __builtin_add_overflow(sums[k] & -(u64)!differing,
                                                 k ? cells.more[i * MORE_VALUES + k - 1] : cells.counts[i], sums + k);
        for (int k = 0; k < words; k++) out.keys[(n - 1) * words + k] = before[k];
        out.counts[n - 1] = sums[0];
        for (int k = 0; k < MORE_VALUES; k++) out.more[(n - 1) * MORE_VALUES + k] = sums[1 + k];
    }
    return overflowed ? OVERFLOWED : (int64_t)n;
}

/* Clear and then set bits of each of the table's last words, and add neighbours that then have one key. */
int64_t fold_keys(int words, Run cells, Stamp change, Run out) {
    return words == 2 ? fold_last_words(2, cells, change, out) : fold_last_words(5, cells, change, out);
}

GENERIC int64_t add_by_link(int words, Run cells, size_t stride, Run out) {
    size_t n = 0;
    bool overflowed = false;
    for (u64 i = 0, sum = 0; i < cells.size; i++) {
        const u64 *key = cells.keys + i * words;
        u64 ends = i + 1 == cells.size;
        for (int k = 0; k < words - 1; k++) {
            ends |= key[k] ^ key[k + (i + 1 < cells.size ? words : 0)];
            out.keys[n * (words - 1) + k] = key[k];
        }
        overflowed |= __builtin_add_overflow(sum, cells.counts[i * stride], &sum);
        out.counts[n] = sum;
        n += (ends != 0) & (sum != 0), sum &= -(u64)!ends;
    }
    return overflowed ? OVERFLOWED : (int64_t)n;
}

/* Drop the keys' last words, add each link's counts, which lie `stride` apart, and leave out zeros. */
int64_t sum_links(int words, Run cells, size_t stride, Run out) {
    return words == 2 ? add_by_link(2, cells, stride, out) : add_by_link(5, cells, stride, out);
}

size_t count_repeats(Run cells) {
    size_t n = 0;
    for (u64 i = 0, count = 0, before = cells.size ? cells.keys[0] : 0; i < cells.size; i++) {
        u64 key = cells.keys[i], again = key == before;
        n += !again;
        cells.keys[n] = before = key;
        cells.counts[n] = count = (count & -again) + 1;
    }
    return cells.size ? n + 1 : 0;
}

/* A row and a count share a word, so that fetching them misses the cache once. */
CLONED size_t number_columns(Run cells, u64 *restrict columns, u64 *restrict rows) {
    for (size_t i = 0; i < cells.size; i++) {
        columns[i] = cells.keys[i] << 32 | i;
        rows[i] = (cells.keys[i] & ~(u64)UINT32_MAX) | least(cells.counts[i], UINT32_MAX);
    }
    return cells.size;
}

size_t fetch_rows(Run rows, Run out) {
    for (size_t i = 0; i < out.size; i++) {
        uint32_t from = out.keys[i], soon = out.keys[least(i + AHEAD, out.size - 1)];
        if (from >= rows.size) return i;
        if (soon < rows.size) __builtin_prefetch(rows.keys + soon);
        u64 row = rows.keys[from], count = (uint32_t)row;
        out.keys[i] ^= from ^ row >> 32;
        out.counts[i] = RARELY(count == UINT32_MAX) ? rows.counts[from] : count;
    }
    return out.size;
}

/* A bound shorter than a key is padded with zeros. A longer one lies above the key it starts with. */
size_t locate(int words, const u64 *keys, size_t size, Bytes bound) {
    u64 key[MAX_WORDS] = {0};
    size_t key_size = 8 * words;
    memcpy(key, bound.data, least(bound.size, key_size));
    for (int i = 0; i < words; i++) key[i] = __builtin_bswap64(key[i]);
    size_t at = position(words, keys, size, key);
    return at + (bound.size > key_size && at < size && !less(words, key, keys + at * words));
}
