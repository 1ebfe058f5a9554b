/* Loops over sorted cells. _loops.pyi says what each does for its caller.
 *
 * Where the data decides a comparison at random, they select with arithmetic and don't branch. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <malloc.h>

#include "matrix.h"

enum { OVERFLOWED = -1, LOPSIDED = 6, SHORT_BYTES = 1 << 15, TOP = 100, FOLD_CELLS = 1024, AHEAD = 32 };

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
    /* So many steps can't pass any of the four ends, which saves testing them at each. */
    for (size_t steps; (steps = least(least(a_half - i, b_half - j), least(a.size - k, b.size - l)));)
        for (size_t end = n + steps; n < end; n++)
            if (RARELY(add_step(words, a, &i, b, &j, out, n) || add_step(words, a, &k, b, &l, upper, n)))
                return OVERFLOWED;
    int64_t low = add_in_order(words, slice(words, a, i, a_half), slice(words, b, j, b_half), slice(words, out, n, n));
    int64_t high = add_in_order(words, slice(words, a, k, a.size), slice(words, b, l, b.size), slice(words, upper, n, n));
    if (low == OVERFLOWED || high == OVERFLOWED) return OVERFLOWED;
    return n + low + copy(words, slice(words, upper, 0, n + high), slice(words, out, n + low, out.size));
}

static int64_t add_two(int words, Run a, Run b, Run out) {
    if (a.size > b.size) return add_two(words, b, a, out);
    if (words > 1 || !a.size || b.size > LOPSIDED * a.size) return FOR_WIDTH(add_in_order, words, a, b, out);
    return add_in_halves(1, a, b, out);
}

/* A tree of merges over two or more parts, cut where it halves their cells, so that a large part is
 * passed over once. Depth first, it keeps reusing the start of `out` and `spare`, which stays cached. */
static int64_t add_parts(int words, const Run *parts, size_t count, Run out, Run spare) {
    size_t cut = 1, cells = 0, below = parts[0].size;
    for (size_t i = 0; i < count; i++) cells += parts[i].size;
    while (cut + 1 < count && 2 * below + parts[cut].size < cells) below += parts[cut++].size;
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
        uint32_t soon = out.keys[least(i + AHEAD, out.size - 1)];
        if (soon < cells.size) __builtin_prefetch(cells.keys + soon), __builtin_prefetch(cells.counts + soon);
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

/* The largest values above `to_beat`, largest first, and a cell of each. Later cells lose ties. */
typedef struct {
    u64 to_beat, size, cells[TOP], values[TOP];
} Top;

/* matrix.summarize.OUTLINE. The row tops and the histogram leave out the first and the last row. */
typedef struct {
    u64 transposed, fingerprint, packets, first[2], last[2], histogram[64];
    Top cells, by_packets, by_degree;
} Outline;

static void enter(Top *top, u64 cell, u64 value) {
    size_t at = top->size < TOP ? top->size++ : TOP - 1;
    for (; at && top->values[at - 1] < value; at--)
        top->cells[at] = top->cells[at - 1], top->values[at] = top->values[at - 1];
    top->cells[at] = cell, top->values[at] = value;
    if (top->size == TOP) top->to_beat = top->values[TOP - 1];
}

CLONED static int64_t outline(int words, Run cells, Outline *restrict out) {
    u64 ends[FOLD_CELLS + 1], totals[FOLD_CELLS + 1], before = 0, row_start = 0, before_row = 0;
    out->cells.size = out->by_packets.size = out->by_degree.size = 0;
    for (size_t start = 0; start < cells.size; start += FOLD_CELLS) {
        /* One cell more shows whether the last row goes on. */
        size_t end = least(start + FOLD_CELLS, cells.size);
        int64_t rows = FOR_WIDTH(fold_rows, words, slice(words, cells, start, end + (end < cells.size)), ends, totals);
        if (rows == OVERFLOWED || __builtin_add_overflow(before, totals[rows - 1], &out->packets)) return OVERFLOWED;
        for (int64_t row = 0; row + 1 < rows; row++) {
            u64 packets = before + totals[row] - before_row, degree = start + ends[row] - row_start;
            if (RARELY(!row_start)) {
                out->first[0] = packets, out->first[1] = degree;
            } else {
                out->histogram[63 - __builtin_clzll(degree | 1)]++;
                if (RARELY(packets > out->by_packets.to_beat)) enter(&out->by_packets, row_start, packets);
                if (RARELY(degree > out->by_degree.to_beat)) enter(&out->by_degree, row_start, degree);
            }
            before_row = before + totals[row], row_start = start + ends[row];
        }
        before = out->packets - (end < cells.size ? cells.counts[end] : 0);
        u64 largest = 0;
        for (size_t i = start; i < end; i++) largest = cells.counts[i] > largest ? cells.counts[i] : largest;
        for (size_t i = start; i < end && largest > out->cells.to_beat; i++)
            if (cells.counts[i] > out->cells.to_beat) enter(&out->cells, i, cells.counts[i]);
        out->fingerprint += fingerprint(words, out->transposed, slice(words, cells, start, end));
    }
    out->last[0] = before - before_row, out->last[1] = cells.size - row_start;
    return 0;
}

/* One call's arguments: the words in a key, then buffers. */
typedef struct {
    int words, held;
    Py_buffer buffers[6];
    int64_t value;
} Call;

/* `access` has a letter for each buffer: r to read it, w to write it. */
static bool borrow(Call *call, PyObject *args, const char *access) {
    PyObject *objects[6];
    if (!PyArg_ParseTuple(args, "iO|OOOOO", &call->words, objects, objects + 1, objects + 2, objects + 3,
                                   objects + 4, objects + 5))
        return false;
    if ((size_t)PyTuple_Size(args) != 1 + strlen(access) || (call->words != 1 && call->words != 4))
        return PyErr_BadArgument();
    for (int i = 0; access[i]; call->held = ++i)
        if (PyObject_GetBuffer(objects[i], call->buffers + i, access[i] == 'w' ? PyBUF_WRITABLE : PyBUF_SIMPLE) < 0)
            return false;
    return true;
}

static void give_back(Call *calls, size_t count) {
    for (Call *call = calls; call < calls + count; call++)
        while (call->held) PyBuffer_Release(call->buffers + --call->held);
    PyMem_Free(calls);
}

/* Only a long loop gives up the GIL, since getting it back from another thread takes longer than a short one. */
#define UNLOCKED_IF_LONG(bytes, statement)                                           \
    do {                                                                             \
        PyThreadState *thread = (bytes) >= SHORT_BYTES ? PyEval_SaveThread() : NULL; \
        statement;                                                                   \
        if (thread) PyEval_RestoreThread(thread);                                    \
    } while (0)

#define WORDS call->words
#define DATA(i) call->buffers[i].buf
#define BYTES(i) (size_t)call->buffers[i].len
#define KEYS(i) (BYTES(i) / 8 / WORDS)
#define RUN(i) (Run){DATA(i), DATA(i + 1), KEYS(i)}
#define IS_RUN(i) (BYTES(i) == BYTES(i + 1) * WORDS)

typedef struct {
    const char *access;
    bool (*fits)(const Call *);
    int64_t (*run)(const Call *);
} Loop;

/* Check the buffers of each tuple of arguments in `batch`, run the loop on each, and list the results. */
static PyObject *run_each(Loop loop, PyObject *batch) {
    size_t count = PyTuple_Size(batch), ready = 0, bytes = 0;
    Call *calls = PyMem_Calloc(count, sizeof(Call));
    if (!calls) return PyErr_NoMemory();
    for (Call *call = calls; ready < count; ready++, bytes += BYTES(0), call++)
        if (!borrow(call, PyTuple_GetItem(batch, ready), loop.access) || !(loop.fits(call) || PyErr_BadArgument()))
            break;
    PyObject *values = ready == count ? PyList_New(count) : NULL;
    if (values) UNLOCKED_IF_LONG(bytes, for (size_t i = 0; i < count; i++) calls[i].value = loop.run(calls + i));
    for (size_t i = 0; values && i < count; i++) {
        PyObject *value = PyLong_FromLongLong(calls[i].value);
        if (!value || PyList_SetItem(values, i, value) < 0) Py_CLEAR(values);
    }
    give_back(calls, count);
    return values;
}

static PyObject *run_once(Loop loop, PyObject *args) {
    PyObject *batch = PyTuple_Pack(1, args), *values = batch ? run_each(loop, batch) : NULL;
    PyObject *value = values ? PySequence_GetItem(values, 0) : NULL;
    Py_XDECREF(batch);
    Py_XDECREF(values);
    return value;
}

/* Defines a Python function that checks the sizes of its buffers, then loops. */
#define DEFINE(runner, name, access, fits, loop)                      \
    static bool name##_fits(const Call *call) { return fits; }        \
    static int64_t name##_run(const Call *call) { return loop; }      \
    static PyObject *py_##name(PyObject *module, PyObject *args) {    \
        return runner((Loop){access, name##_fits, name##_run}, args); \
    }
#define LOOP(...) DEFINE(run_once, __VA_ARGS__)
#define BATCH_LOOP(...) DEFINE(run_each, __VA_ARGS__)

/* Its arguments are runs: the output, scratch, and the parts. */
static PyObject *py_add(PyObject *module, PyObject *args) {
    size_t count = PyTuple_Size(args), ready = 0, cells = 0;
    Call *calls = PyMem_Calloc(count, sizeof(Call));
    Run *runs = PyMem_Calloc(count, sizeof(Run));
    if (!calls || !runs) return PyMem_Free(calls), PyMem_Free(runs), PyErr_NoMemory();
    for (Call *call = calls; ready < count; ready++, call++) {
        if (!borrow(call, PyTuple_GetItem(args, ready), ready < 2 ? "ww" : "rr")) break;
        if (!(IS_RUN(0) && WORDS == calls->words && KEYS(0)) && !PyErr_BadArgument()) break;
        runs[ready] = RUN(0), cells += ready < 2 ? 0 : KEYS(0);
    }
    PyObject *result = NULL;
    if (ready == count && ((count >= 4 && runs[0].size >= cells && runs[1].size >= cells) || PyErr_BadArgument())) {
        UNLOCKED_IF_LONG(8 * cells, calls->value = add_parts(calls->words, runs + 2, count - 2, runs[0], runs[1]));
        result = PyLong_FromLongLong(calls->value);
    }
    give_back(calls, count), PyMem_Free(runs);
    return result;
}

LOOP(outline, "rrw", IS_RUN(0) && BYTES(2) == sizeof(Outline), outline(WORDS, RUN(0), DATA(2)))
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
BATCH_LOOP(pack, "rrwww", IS_BLOCK && BYTES(4) >= BYTES(0) + 9 * KEYS(0) + 24, pack_block(WORDS, RUN(0), STREAMS))
BATCH_LOOP(unpack, "wwrrr", IS_BLOCK && BYTES(4) >= 8, unpack_block(WORDS, STREAMS, BYTES(4) - 8, RUN(0)))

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
    METHOD(thin), METHOD(outline), METHOD(keep_freed_memory), {NULL},
};
