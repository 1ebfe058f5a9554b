/* From a pile's entries, which tallies.c defines, to the cells of every section of a leaf.
 *
 * The entries are sorted once by source and once by destination. Links, rows and minutes are sums of neighbours there. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"
#include "walk_notes.h"

enum { FEW = 12, MOST_DIGIT_BITS = 10, HOUR_MINUTES = 64, LONG_BYTES = 1 << 16 };
enum { LINKS, ROWS, MINUTES_OF_DESTINATIONS, MINUTES_OF_TAP }; /* capture.piles.Fold */

/* Here `words` are a link's: 1 or 4. An entry has two more, and all but its last are its key. */
#define WIDTH (words + NOTES)
#define FOR_LINKS(loop, words, ...) ((words) == 1 ? loop(1, __VA_ARGS__) : loop(4, __VA_ARGS__))

GENERIC void put_entry(int words, u64 *to, const u64 *from) { memcpy(to, from, 8 * WIDTH); }

GENERIC bool is_before(int words, const u64 *a, const u64 *b) {
    if (words == 1) return ((unsigned __int128)a[0] << 64 | a[1]) < ((unsigned __int128)b[0] << 64 | b[1]);
    int k = 0;
    while (k < words && a[k] == b[k]) k++;
    return a[k] < b[k];
}

/* An insertion sort, for entries of which none is more than FEW places off. */
GENERIC void settle(int words, u64 *first, const u64 *end) {
    for (u64 *next = first + WIDTH; next < end; next += WIDTH) {
        if (!is_before(words, next, next - WIDTH)) continue;
        u64 own[4 + NOTES], *at = next;
        put_entry(words, own, next);
        do put_entry(words, at, at - WIDTH);
        while ((at -= WIDTH) > first && is_before(words, own, at - WIDTH));
        put_entry(words, at, own);
    }
}

static void spread_any(int words, bool by_row, u64 *from, size_t size, u64 *to);

/* A stable radix sort into `to`, from the first bit in which the keys differ. It overwrites `from`.
 * `by_row` says that those of one row are in order already. */
GENERIC void spread(int words, bool by_row, u64 *restrict from, size_t size, u64 *restrict to) {
    u64 differing = 0;
    int k = -1;
    while (!differing && ++k < (by_row ? (words + 1) / 2 : words + 1)) {
        for (size_t i = 1; i < size; i++) differing |= from[i * WIDTH + k] ^ from[k];
        if (by_row && words == 1) differing &= ~(u64)UINT32_MAX;
    }
    if (!differing) return (void)memcpy(to, from, 8 * WIDTH * size);
    const u64 top = top_bit(differing) + 1, wanted = top_bit(size) + 1;
    const u64 bits = least(top, wanted > MOST_DIGIT_BITS ? least(MOST_DIGIT_BITS, (wanted + 1) / 2) : wanted);
    const u64 shift = top - bits, mask = ((u64)1 << bits) - 1;
    uint32_t places[1 << MOST_DIGIT_BITS];
    struct { uint32_t start, size; } large[1 << MOST_DIGIT_BITS];
    size_t larges = 0, done = 0;
    memset(places, 0, sizeof *places << bits);
    for (size_t i = 0; i < size; i++) places[from[i * WIDTH + k] >> shift & mask]++;
    for (uint32_t digit = 0, start = 0; digit <= mask; digit++) {
        uint32_t count = places[digit];
        large[larges].start = places[digit] = start, large[larges].size = count;
        larges += count > FEW, start += count;
    }
    for (size_t i = 0; i < size; i++) {
        u64 *place = to + (size_t)places[from[i * WIDTH + k] >> shift & mask]++ * WIDTH;
        put_entry(words, place, from + i * WIDTH), __builtin_prefetch(place + 16, 1);
    }
    for (size_t i = 0; i < larges; done = large[i].start + large[i].size, i++) {
        u64 *own = to + (size_t)large[i].start * WIDTH;
        settle(words, to + done * WIDTH, own);
        spread_any(words, by_row, memcpy(from, own, (size_t)8 * WIDTH * large[i].size), large[i].size, own);
    }
    settle(words, to + done * WIDTH, to + size * WIDTH);
}

static void spread_any(int words, bool by_row, u64 *from, size_t size, u64 *to) {
    FOR_LINKS(spread, words, by_row, from, size, to);
}

/* Copy the entries that aren't empty. */
GENERIC size_t gather(int words, const u64 *restrict from, size_t size, u64 *restrict to) {
    size_t n = 0;
    for (; size--; from += WIDTH) put_entry(words, to + n * WIDTH, from), n += !!from[words + 1];
    return n;
}

/* Copy sorted entries with their two addresses exchanged. Neighbours with one key are joined, if their sum fits. */
GENERIC size_t swap(int words, const u64 *restrict from, size_t size, u64 *restrict to) {
    size_t n = 0;
    u64 tally = NEARLY_FULL;
    for (const u64 *before = from; size--; before = from, from += WIDTH) {
        u64 unlike = (tally | from[words + 1]) & NEARLY_FULL;
        for (int k = 0; k <= words; k++) unlike |= from[k] ^ before[k];
        n += !!unlike, tally = (tally & -(u64)!unlike) + from[words + 1];
        u64 *out = to + (n - 1) * WIDTH;
        for (int k = 0; k < words; k++) out[k] = words == 1 ? from[0] << 32 | from[0] >> 32 : from[k ^ 2];
        out[words] = from[words], out[words + 1] = tally;
    }
    return n;
}

/* A tally's packets, bytes, opens or accepts. Under 2^30 entries can't make a sum of them overflow. */
GENERIC u64 value_of(u64 tally, int k) {
    return k == 1 ? tally & BYTES_BITS : tally >> (k == 0 ? PACKETS_AT : k == 2 ? OPENS_AT : ACCEPTS_AT) & COUNT_BITS;
}

/* Each of these fills `out`, sets its size, and returns how many entries that took. */
GENERIC size_t fold_neighbours(int words, bool rows, u64 hour, const u64 *restrict entry, size_t size, Run *out) {
    u64 *restrict keys = out->keys, *restrict counts = out->counts, *restrict more = out->more;
    u64 packets = 0, bytes = 0, opens = 0, accepts = 0; /* An array of them would be kept in memory. */
    size_t i = 0;
    ptrdiff_t n = -1, room = out->size;
    for (const u64 *before = entry; i < size; i++, before = entry, entry += WIDTH) {
        u64 unlike = (i == 0) | (rows ? (entry[words] ^ before[words]) >> PORTS_AT : 0);
        for (int k = 0; k < words; k++) unlike |= entry[k] ^ before[k];
        if (RARELY((n += !!unlike) == room)) return i;
        for (int k = 0; k < words; k++) keys[n * (words + rows) + k] = entry[k];
        if (rows) keys[n * (words + 1) + words] = (entry[words] & ~MINUTE_BITS) | hour;
        const u64 tally = entry[words + 1], kept = (u64)!!unlike - 1;
        counts[n] = packets = (packets & kept) + value_of(tally, 0);
        if (!rows) continue;
        more[MORE_VALUES * n] = bytes = (bytes & kept) + value_of(tally, 1);
        more[MORE_VALUES * n + 1] = opens = (opens & kept) + value_of(tally, 2);
        more[MORE_VALUES * n + 2] = accepts = (accepts & kept) + value_of(tally, 3);
    }
    return out->size = n + 1, i;
}

/* The minutes of each row, or of all the entries. Those all lie in one hour, so their low bits tell them apart. */
GENERIC size_t fold_minutes(int words, bool by_row, u64 hour, const u64 *restrict entries, size_t size, Run *out) {
    u64 *restrict keys = out->keys, *restrict counts = out->counts, *restrict more = out->more;
    u64 sums[HOUR_MINUTES][1 + MORE_VALUES] = {0};
    const int link_words = by_row ? words : 1;
    size_t i = 0, n = 0;
    while (i < size && n + HOUR_MINUTES <= out->size) {
        const u64 *first = entries + i * WIDTH;
        u64 seen = 0;
        do {
            const u64 *entry = entries + i * WIDTH, minute = (entry[words] - 60 * hour) % HOUR_MINUTES;
            for (int k = 0; k <= MORE_VALUES; k++) sums[minute][k] += value_of(entry[words + 1], k);
            seen |= (u64)1 << minute;
        } while (++i < size && !(by_row && rows_differ(words, first, entries + i * WIDTH)));
        for (; seen; seen &= seen - 1, n++) {
            u64 minute = __builtin_ctzll(seen), *key = keys + n * (link_words + 1);
            if (link_words == 1) key[0] = by_row ? first[0] >> 32 << 32 : 0;
            else key[0] = first[0], key[1] = first[1], key[2] = key[3] = 0;
            key[link_words] = 60 * hour + minute, counts[n] = sums[minute][0];
            for (int k = 0; k < MORE_VALUES; k++) more[n * MORE_VALUES + k] = sums[minute][1 + k];
            memset(sums[minute], 0, sizeof *sums);
        }
    }
    return out->size = n, i;
}

GENERIC size_t fold(int words, int into, u64 hour, const u64 *entries, size_t size, Run *out) {
    return into == LINKS                     ? fold_neighbours(words, false, hour, entries, size, out)
           : into == ROWS                    ? fold_neighbours(words, true, hour, entries, size, out)
           : into == MINUTES_OF_DESTINATIONS ? fold_minutes(words, true, hour, entries, size, out)
                                             : fold_minutes(words, false, hour, entries, size, out);
}

static bool are_entries(int words, const Py_buffer *entries) {
    return (words == 1 || words == 4) && entries->len % (8 * WIDTH) == 0 && entries->len / (8 * WIDTH) < 1 << 30;
}

#define SIZE(entries) ((entries).len / (8 * WIDTH))
/* Getting the GIL back from another thread takes longer than a short loop. */
#define UNLOCKED_IF_LONG(bytes, ...)                                                \
    do {                                                                            \
        PyThreadState *thread = (bytes) >= LONG_BYTES ? PyEval_SaveThread() : NULL; \
        __VA_ARGS__;                                                                \
        if (thread) PyEval_RestoreThread(thread);                                   \
    } while (0)

static PyObject *py_gather_entries(PyObject *module, PyObject *args) {
    Py_buffer from, to;
    int words;
    if (!PyArg_ParseTuple(args, "iy*w*", &words, &from, &to)) return NULL;
    size_t size = 0;
    bool fits = are_entries(words, &from) && to.len >= from.len;
    if (fits) size = FOR_LINKS(gather, words, from.buf, SIZE(from), to.buf);
    PyBuffer_Release(&from), PyBuffer_Release(&to);
    return fits ? PyLong_FromSize_t(size) : (PyErr_BadArgument(), NULL);
}

static PyObject *order(PyObject *args, bool transposing) {
    Py_buffer entries, other;
    int words;
    if (!PyArg_ParseTuple(args, "iw*w*", &words, &entries, &other)) return NULL;
    size_t size = 0;
    bool fits = are_entries(words, &entries) && other.len >= entries.len;
    if (fits && transposing)
        UNLOCKED_IF_LONG(entries.len, size = FOR_LINKS(swap, words, entries.buf, SIZE(entries), other.buf),
                         spread_any(words, true, other.buf, size, entries.buf));
    else if (fits) UNLOCKED_IF_LONG(entries.len, spread_any(words, false, entries.buf, size = SIZE(entries), other.buf));
    PyBuffer_Release(&entries), PyBuffer_Release(&other);
    return fits ? PyLong_FromSize_t(size) : (PyErr_BadArgument(), NULL);
}

static PyObject *py_sort_entries(PyObject *module, PyObject *args) { return order(args, false); }
static PyObject *py_transpose_entries(PyObject *module, PyObject *args) { return order(args, true); }

static PyObject *py_fold_entries(PyObject *module, PyObject *args) {
    Py_buffer entries, keys, counts, more = {0};
    int words, into, hour;
    if (!PyArg_ParseTuple(args, "iiiy*w*w*|w*", &words, &into, &hour, &entries, &keys, &counts, &more)) return NULL;
    Run out = {keys.buf, counts.buf, counts.len / 8, more.buf};
    size_t key_words = into == LINKS ? words : into == MINUTES_OF_TAP ? 2 : words + 1, taken = 0;
    bool fits = are_entries(words, &entries) && into >= LINKS && into <= MINUTES_OF_TAP && hour >= 0 && hour < 24 &&
                out.size >= HOUR_MINUTES && (size_t)keys.len == 8 * key_words * out.size &&
                (size_t)more.len == 8 * MORE_VALUES * out.size * (into != LINKS);
    if (fits) UNLOCKED_IF_LONG(entries.len, taken = FOR_LINKS(fold, words, into, hour, entries.buf, SIZE(entries), &out));
    PyBuffer_Release(&entries), PyBuffer_Release(&keys), PyBuffer_Release(&counts), PyBuffer_Release(&more);
    return fits ? Py_BuildValue("nn", (Py_ssize_t)taken, (Py_ssize_t)out.size) : (PyErr_BadArgument(), NULL);
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
PyMethodDef entries_methods[] = {
    METHOD(gather_entries), METHOD(sort_entries), METHOD(transpose_entries), METHOD(fold_entries), {NULL}};
