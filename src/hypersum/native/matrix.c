/* Loops over sorted cells. _loops.pyi says what each does for its caller.
 *
 * Their data decides almost every comparison, so they select with arithmetic and don't branch. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <malloc.h>

#include "matrix.h"

enum { OVERFLOWED = -1 };

GENERIC Run slice(int words, Run run, size_t from, size_t to) {
    return (Run){run.keys + from * words, run.counts + from, to - from};
}

GENERIC size_t copy(int words, Run from, Run to) {
    memmove(to.keys, from.keys, from.size * words * 8);
    memmove(to.counts, from.counts, from.size * 8);
    return from.size;
}

GENERIC int64_t add(int words, Run a, Run b, Run out) {
    size_t i = 0, j = 0, n = 0;
    bool overflowed = false;
    for (; i < a.size && j < b.size; n++) {
        const u64 *x = a.keys + i * words, *y = b.keys + j * words;
        u64 from_a = !less(words, y, x), from_b = !less(words, x, y);
        for (int k = 0; k < words; k++) out.keys[n * words + k] = (x[k] & -from_a) | (y[k] & -from_b);
        overflowed |= __builtin_add_overflow(a.counts[i] & -from_a, b.counts[j] & -from_b, out.counts + n);
        i += from_a, j += from_b;
    }
    n += copy(words, slice(words, a, i, a.size), slice(words, out, n, out.size));
    n += copy(words, slice(words, b, j, b.size), slice(words, out, n, out.size));
    return overflowed ? OVERFLOWED : (int64_t)n;
}

/* A merge sort that adds repeats as they meet. The result is left in `cells`. */
static int64_t sort(int words, Run cells, Run spare) {
    if (cells.size < 2) return cells.size;
    size_t half = cells.size / 2;
    int64_t a = sort(words, slice(words, cells, 0, half), spare);
    int64_t b = sort(words, slice(words, cells, half, cells.size), spare);
    if (a == OVERFLOWED || b == OVERFLOWED) return OVERFLOWED;
    int64_t n = FOR_WIDTH(add, words, slice(words, cells, 0, a), slice(words, cells, half, half + b), spare);
    return n == OVERFLOWED ? n : (int64_t)copy(words, slice(words, spare, 0, n), cells);
}

static size_t count_repeats(Run cells) {
    size_t n = 0;
    for (u64 i = 0, count = 0, before = cells.size ? cells.keys[0] : 0; i < cells.size; i++) {
        u64 key = cells.keys[i], same = key == before;
        n += !same;
        cells.keys[n] = before = key;
        cells.counts[n] = count = (count & -same) + 1;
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

static size_t position(int words, const u64 *keys, size_t size, const void *bound, size_t bound_size) {
    size_t lo = 0, key_size = 8 * words;
    while (lo < size) {
        size_t middle = (lo + size) / 2;
        u64 key[4];
        for (int i = 0; i < words; i++) key[i] = __builtin_bswap64(keys[middle * words + i]);
        int order = memcmp(key, bound, bound_size < key_size ? bound_size : key_size);
        if (order < 0 || (order == 0 && key_size < bound_size)) lo = middle + 1;
        else size = middle;
    }
    return lo;
}

/* SplitMix64's step. Stored fingerprints depend on it, so it can never change. */
GENERIC u64 mix(u64 x) {
    x += 0x9E3779B97F4A7C15u;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9u;
    x = (x ^ x >> 27) * 0x94D049BB133111EBu;
    return x ^ x >> 31;
}

GENERIC u64 fingerprint(int words, bool transposed, Run cells) {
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

static u64 pack(int words, Run cells, Streams out) {
    pack_block(words, cells, &out);
    return (u64)out.length_count << 32 | out.bit_bytes;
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

/* Defines a Python function that checks the sizes of its buffers, then loops without the GIL. */
#define LOOP(name, access, fits, loop)                                          \
    static PyObject *py_##name(PyObject *module, PyObject *args) {              \
        Call call;                                                              \
        PyObject *result = NULL;                                                \
        if (borrow(&call, args, access) && ((fits) || PyErr_BadArgument())) {   \
            PyThreadState *thread = PyEval_SaveThread();                        \
            int64_t value = loop;                                               \
            PyEval_RestoreThread(thread);                                       \
            result = PyLong_FromLongLong(value);                                \
        }                                                                       \
        while (call.held) PyBuffer_Release(call.buffers + --call.held);         \
        return result;                                                          \
    }

LOOP(add, "rrrrww", IS_RUN(0) && IS_RUN(2) && IS_RUN(4) && KEYS(4) >= KEYS(0) + KEYS(2),
     FOR_WIDTH(add, WORDS, RUN(0), RUN(2), RUN(4)))
LOOP(sort, "wwww", IS_RUN(0) && IS_RUN(2) && KEYS(2) >= KEYS(0), sort(WORDS, RUN(0), RUN(2)))
LOOP(count_repeats, "ww", WORDS == 1 && IS_RUN(0), count_repeats(RUN(0)))
LOOP(fetch_rows, "rrww", WORDS == 1 && IS_RUN(0) && IS_RUN(2), fetch_rows(RUN(0), RUN(2)))
LOOP(position, "rr", true, position(WORDS, DATA(0), KEYS(0), DATA(1), BYTES(1)))
LOOP(fingerprint, "rr", IS_RUN(0), FOR_WIDTH(fingerprint, WORDS, false, RUN(0)))
LOOP(fingerprint_transposed, "rr", IS_RUN(0), FOR_WIDTH(fingerprint, WORDS, true, RUN(0)))
LOOP(fingerprint_keys, "r", true, FOR_WIDTH(fingerprint, WORDS, false, (Run){DATA(0), NULL, KEYS(0)}))
LOOP(fold_rows, "rrww", IS_RUN(0) && BYTES(2) >= BYTES(1) && BYTES(3) >= BYTES(1),
     FOR_WIDTH(fold_rows, WORDS, RUN(0), DATA(2), DATA(3)))
LOOP(pack, "rrwww",
     IS_RUN(0) && BYTES(2) >= KEYS(0) && BYTES(3) >= 2 * WORDS * KEYS(0) && BYTES(4) >= BYTES(0) + BYTES(1) + 8,
     pack(WORDS, RUN(0), (Streams){DATA(2), DATA(3), DATA(4)}))
LOOP(unpack, "rrrww", IS_RUN(3) && BYTES(0) == KEYS(3) && BYTES(2) >= 8,
     unpack_block(WORDS, (Streams){DATA(0), DATA(1), DATA(2), BYTES(1), BYTES(2) - 8}, RUN(3)))

static PyObject *py_keep_freed_memory(PyObject *module, PyObject *args) {
    int largest_bytes, kept_bytes;
    if (!PyArg_ParseTuple(args, "ii", &largest_bytes, &kept_bytes)) return NULL;
#ifdef __GLIBC__
    mallopt(M_MMAP_THRESHOLD, largest_bytes);
    mallopt(M_TRIM_THRESHOLD, kept_bytes);
#endif
    Py_RETURN_NONE;
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
PyMethodDef matrix_methods[] = {
    METHOD(add), METHOD(sort), METHOD(count_repeats), METHOD(fetch_rows), METHOD(position), METHOD(fingerprint),
    METHOD(fingerprint_transposed), METHOD(fingerprint_keys), METHOD(fold_rows), METHOD(pack), METHOD(unpack),
    METHOD(keep_freed_memory), {NULL},
};
