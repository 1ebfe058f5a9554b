/* Loops over sorted cells. _loops.pyi says what each does for its caller.
 *
 * Where the data decides a comparison at random, they select with arithmetic and don't branch. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <malloc.h>

#include "matrix.h"

enum { OVERFLOWED = -1, LOPSIDED = 6, SHORT_BYTES = 1 << 15 };

GENERIC Run slice(int words, Run run, size_t from, size_t to) {
    return (Run){run.keys + from * words, run.counts + from, to - from};
}

GENERIC size_t copy(int words, Run from, Run to) {
    memmove(to.keys, from.keys, from.size * words * 8);
    memmove(to.counts, from.counts, from.size * 8);
    return from.size;
}

/* How many keys are below `key`. */
GENERIC size_t position(int words, const u64 *keys, size_t size, const u64 *key) {
    size_t lo = 0;
    while (lo < size) {
        size_t middle = (lo + size) / 2;
        if (less(words, keys + middle * words, key)) lo = middle + 1;
        else size = middle;
    }
    return lo;
}

/* Move the lower of the cells at `i` and `j` to `n`, or their sum. Returns whether it overflowed. */
GENERIC bool add_step(int words, Run a, size_t *i, Run b, size_t *j, Run out, size_t n) {
    const u64 *x = a.keys + *i * words, *y = b.keys + *j * words;
    u64 from_a = -(u64)!less(words, y, x), from_b = -(u64)!less(words, x, y);
    for (int k = 0; k < words; k++) out.keys[n * words + k] = (x[k] & from_a) | (y[k] & from_b);
    bool overflowed = __builtin_add_overflow(a.counts[*i] & from_a, b.counts[*j] & from_b, out.counts + n);
    *i -= from_a, *j -= from_b;
    return overflowed;
}

GENERIC int64_t add_in_order(int words, Run a, Run b, Run out) {
    size_t i = 0, j = 0, n = 0;
    bool lopsided = b.size > LOPSIDED * a.size;
    while (i < a.size && j < b.size) {
        /* Between two cells of a small run lie so many of a large one that this branch predicts well. */
        for (; lopsided && j + 1 < b.size && less(words, b.keys + j * words, a.keys + i * words); j++, n++) {
            memcpy(out.keys + n * words, b.keys + j * words, 8 * words);
            out.counts[n] = b.counts[j];
        }
        if (RARELY(add_step(words, a, &i, b, &j, out, n++))) return OVERFLOWED;
    }
    n += copy(words, slice(words, a, i, a.size), slice(words, out, n, out.size));
    return n + copy(words, slice(words, b, j, b.size), slice(words, out, n, out.size));
}

/* Each step waits for the one before, so two halves are stepped in turn. `a` is the smaller run. */
GENERIC int64_t add_in_halves(int words, Run a, Run b, Run out) {
    size_t a_half = a.size / 2, b_half = position(words, b.keys, b.size, a.keys + a_half * words);
    size_t i = 0, j = 0, n = 0, k = a_half, l = b_half;
    Run upper = slice(words, out, a_half + b_half, out.size);
    for (; i < a_half && j < b_half && k < a.size && l < b.size; n++)
        if (RARELY(add_step(words, a, &i, b, &j, out, n) || add_step(words, a, &k, b, &l, upper, n))) return OVERFLOWED;
    int64_t low = add_in_order(words, slice(words, a, i, a_half), slice(words, b, j, b_half), slice(words, out, n, n));
    int64_t high = add_in_order(words, slice(words, a, k, a.size), slice(words, b, l, b.size), slice(words, upper, n, n));
    if (low == OVERFLOWED || high == OVERFLOWED) return OVERFLOWED;
    return n + low + copy(words, slice(words, upper, 0, n + high), slice(words, out, n + low, out.size));
}

static int64_t add(int words, Run a, Run b, Run out) {
    if (words > 1 || !a.size || b.size > LOPSIDED * a.size) return FOR_WIDTH(add_in_order, words, a, b, out);
    return add_in_halves(1, a, b, out);
}

/* Add `b` into the first `a_size` of `cells`, which lie before it. Only their overlap costs much. */
GENERIC int64_t join_halves(int words, Run cells, size_t a_size, Run b, Run spare) {
    size_t n = a_size, to = 0;
    const u64 *last = cells.keys + (a_size - 1) * words;
    if (!less(words, last, b.keys)) {
        size_t from = position(words, cells.keys, a_size, b.keys);
        to = 1 + position(words, b.keys, b.size - 1, last);
        int64_t added = add_in_order(words, slice(words, cells, from, a_size), slice(words, b, 0, to), spare);
        if (added == OVERFLOWED) return OVERFLOWED;
        n = from + copy(words, slice(words, spare, 0, added), slice(words, cells, from, from));
    }
    Run rest = slice(words, b, to, b.size), end = slice(words, cells, n, n);
    return n + (rest.keys == end.keys ? rest.size : copy(words, rest, end));
}

/* A merge sort that adds repeats as they meet. The result is left in `cells`. */
static int64_t sort(int words, Run cells, Run spare) {
    if (cells.size < 2) return cells.size;
    size_t half = cells.size / 2;
    int64_t a = sort(words, slice(words, cells, 0, half), spare);
    int64_t b = sort(words, slice(words, cells, half, cells.size), spare);
    if (a == OVERFLOWED || b == OVERFLOWED) return OVERFLOWED;
    return FOR_WIDTH(join_halves, words, cells, a, slice(words, cells, half, half + b), spare);
}

/* Add most repeats without sorting: each slot remembers where the last key with its hash went. */
GENERIC int64_t thin(int words, Run cells, Run out, u64 *slots, size_t slot_count) {
    size_t n = 0;
    for (size_t i = 0; i < cells.size; i++) {
        u64 *key = cells.keys + i * words, hash = 0;
        for (int k = 0; k < words; k++) hash = (hash ^ hash >> 32 ^ key[k]) * GOLDEN;
        u64 *slot = slots + ((hash >> 32) * slot_count >> 32);
        if (*slot < n && !memcmp(out.keys + *slot * words, key, 8 * words)) {
            if (__builtin_add_overflow(out.counts[*slot], cells.counts[i], out.counts + *slot)) return OVERFLOWED;
        } else {
            memcpy(out.keys + n * words, key, 8 * words);
            out.counts[*slot = n++] = cells.counts[i];
        }
    }
    return n;
}

static size_t count_repeats(Run cells) {
    size_t n = 0;
    for (u64 i = 0, count = 0, before = cells.size ? cells.keys[0] : 0; i < cells.size; i++) {
        u64 key = cells.keys[i], again = key == before;
        n += !again;
        cells.keys[n] = before = key;
        cells.counts[n] = count = (count & -again) + 1;
    }
    return cells.size ? n + 1 : 0;
}

static size_t fetch_rows(Run cells, Run out) {
    for (size_t i = 0; i < out.size; i++) {
        uint32_t from = out.keys[i];
        if (from >= cells.size) return i;
        out.keys[i] ^= from ^ cells.keys[from] >> 32;
        out.counts[i] = cells.counts[from];
    }
    return out.size;
}

/* A bound shorter than a key is padded with zeros. A longer one lies above the key it starts with. */
static size_t locate(int words, const u64 *keys, size_t size, const void *bound, size_t bound_size) {
    u64 key[4] = {0};
    size_t key_size = 8 * words;
    memcpy(key, bound, bound_size < key_size ? bound_size : key_size);
    for (int i = 0; i < words; i++) key[i] = __builtin_bswap64(key[i]);
    size_t at = position(words, keys, size, key);
    return at + (bound_size > key_size && at < size && !less(words, key, keys + at * words));
}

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

CLONED static u64 fingerprint(int words, bool transposed, Run cells) {
    if (!cells.counts) return FOR_WIDTH(sum_hashes, words, false, cells);
    return transposed ? FOR_WIDTH(sum_hashes, words, true, cells) : FOR_WIDTH(sum_hashes, words, false, cells);
}

GENERIC int64_t fold_rows(int words, Run cells, u64 *ends, u64 *totals) {
    size_t row = 0;
    u64 total = 0;
    bool overflowed = false;
    for (size_t i = 0; i < cells.size; i++) {
        const u64 *key = cells.keys + i * words, *before = i ? key - words : key;
        row += (words == 1 ? (key[0] ^ before[0]) >> 32 : (key[0] ^ before[0]) | (key[1] ^ before[1])) != 0;
        overflowed |= __builtin_add_overflow(total, cells.counts[i], &total);
        ends[row] = i + 1, totals[row] = total;
    }
    return overflowed ? OVERFLOWED : (int64_t)(cells.size ? row + 1 : 0);
}

/* One call's arguments: the words in a key, then buffers. */
typedef struct {
    int words, held;
    Py_buffer buffers[6];
} Call;

/* `access` has a letter for each buffer: r to read it, w to write it. */
static bool borrow(Call *call, PyObject *args, const char *access) {
    PyObject *objects[6];
    call->held = 0;
    if (!PyArg_ParseTuple(args, "iO|OOOOO", &call->words, objects, objects + 1, objects + 2, objects + 3, objects + 4,
                          objects + 5))
        return false;
    if ((size_t)PyTuple_Size(args) != 1 + strlen(access) || (call->words != 1 && call->words != 4))
        return PyErr_BadArgument();
    for (int i = 0; access[i]; call->held = ++i)
        if (PyObject_GetBuffer(objects[i], call->buffers + i, access[i] == 'w' ? PyBUF_WRITABLE : PyBUF_SIMPLE) < 0)
            return false;
    return true;
}

#define WORDS call.words
#define DATA(i) call.buffers[i].buf
#define BYTES(i) (size_t)call.buffers[i].len
#define KEYS(i) (BYTES(i) / 8 / WORDS)
#define RUN(i) (Run){DATA(i), DATA(i + 1), KEYS(i)}
#define IS_RUN(i) (BYTES(i) == BYTES(i + 1) * WORDS)

/* Defines a Python function that checks the sizes of its buffers, then loops. Only a long loop
 * gives up the GIL, since getting it back from another thread takes longer than a short one. */
#define LOOP(name, access, fits, loop)                                          \
    static PyObject *py_##name(PyObject *module, PyObject *args) {              \
        Call call;                                                              \
        PyObject *result = NULL;                                                \
        if (borrow(&call, args, access) && ((fits) || PyErr_BadArgument())) {   \
            bool is_long = BYTES(0) >= SHORT_BYTES;                             \
            PyThreadState *thread = is_long ? PyEval_SaveThread() : NULL;       \
            int64_t value = loop;                                               \
            if (is_long) PyEval_RestoreThread(thread);                          \
            result = PyLong_FromLongLong(value);                                \
        }                                                                       \
        while (call.held) PyBuffer_Release(call.buffers + --call.held);         \
        return result;                                                          \
    }

LOOP(add, "rrrrww", IS_RUN(0) && IS_RUN(2) && IS_RUN(4) && KEYS(4) >= KEYS(0) + KEYS(2),
     add(WORDS, RUN(2), RUN(0), RUN(4)))
LOOP(sort, "wwww", IS_RUN(0) && IS_RUN(2) && KEYS(2) >= KEYS(0), sort(WORDS, RUN(0), RUN(2)))
LOOP(thin, "rrwww", IS_RUN(0) && IS_RUN(2) && KEYS(2) >= KEYS(0) && BYTES(4) >= 8,
     FOR_WIDTH(thin, WORDS, RUN(0), RUN(2), DATA(4), BYTES(4) / 8))
LOOP(count_repeats, "ww", WORDS == 1 && IS_RUN(0), count_repeats(RUN(0)))
LOOP(fetch_rows, "rrww", WORDS == 1 && IS_RUN(0) && IS_RUN(2), fetch_rows(RUN(0), RUN(2)))
LOOP(position, "rr", true, locate(WORDS, DATA(1), KEYS(1), DATA(0), BYTES(0)))
LOOP(fingerprint, "rr", IS_RUN(0), fingerprint(WORDS, false, RUN(0)))
LOOP(fingerprint_transposed, "rr", IS_RUN(0), fingerprint(WORDS, true, RUN(0)))
LOOP(fingerprint_keys, "r", true, fingerprint(WORDS, false, (Run){DATA(0), NULL, KEYS(0)}))
LOOP(fold_rows, "rrww", IS_RUN(0) && BYTES(2) >= BYTES(1) && BYTES(3) >= BYTES(1),
     FOR_WIDTH(fold_rows, WORDS, RUN(0), DATA(2), DATA(3)))
#define STREAMS (Streams){DATA(2), DATA(3), DATA(4)}
#define IS_BLOCK \
    (IS_RUN(0) && KEYS(0) - 1 < BLOCK_CELLS && BYTES(2) == WORDS * (KEYS(0) - 1) && BYTES(3) == (KEYS(0) + 1) / 2)
LOOP(pack, "rrwww", IS_BLOCK && BYTES(4) >= BYTES(0) + 9 * KEYS(0) + 24, pack_block(WORDS, RUN(0), STREAMS))
LOOP(unpack, "wwrrr", IS_BLOCK && BYTES(4) >= 8, unpack_block(WORDS, STREAMS, BYTES(4) - 8, RUN(0)))

static PyObject *py_keep_freed_memory(PyObject *module, PyObject *args) {
    int largest_bytes, kept_bytes;
    if (!PyArg_ParseTuple(args, "ii", &largest_bytes, &kept_bytes)) return NULL;
#ifdef __GLIBC__
    mallopt(M_MMAP_THRESHOLD, largest_bytes);
    mallopt(M_TRIM_THRESHOLD, kept_bytes);
    mallopt(M_ARENA_MAX, 1); /* A thread's own arena is unmapped whenever it empties. */
#endif
    Py_RETURN_NONE;
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
PyMethodDef matrix_methods[] = {
    METHOD(add), METHOD(sort), METHOD(count_repeats), METHOD(fetch_rows), METHOD(position), METHOD(fingerprint),
    METHOD(fingerprint_transposed), METHOD(fingerprint_keys), METHOD(fold_rows), METHOD(pack), METHOD(unpack),
    METHOD(thin), METHOD(keep_freed_memory), {NULL},
};
