/* Keep most repeats of a key out of the sort, by counting them in a table that forgets nothing.
 *
 * A slot is a key and how often it has come again. A key that misses its slot is passed on, and takes
 * the slot only if that holds no repeats. So every key with repeats in the table was passed on once. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"

enum { STEP = 256 }; /* Keys whose slots are fetched together. */

typedef struct { u64 *slots; size_t size; } Table;

GENERIC bool same_key(int words, const u64 *a, const u64 *b) {
    u64 differing = 0;
    for (int k = 0; k < words; k++) differing |= a[k] ^ b[k];
    return !differing;
}

GENERIC void find_slots(int words, Table table, const u64 *keys, size_t size, u64 **slots) {
    for (size_t i = 0; i < size; i++) {
        u64 hash = 0;
        for (int k = 0; k < words; k++) hash = (hash ^ hash >> 32 ^ keys[i * words + k]) * GOLDEN;
        slots[i] = table.slots + ((hash >> 32) * table.size >> 32) * (words + 1);
        __builtin_prefetch(slots[i]);
        if (words > 1) __builtin_prefetch(slots[i] + words);
    }
}

GENERIC size_t sift(int words, Table table, const u64 *keys, size_t size, u64 *out) {
    u64 *slots[STEP], *next = out;
    /* The key 0 belongs in the first slot, where zeros would pass for it. The key 1 belongs elsewhere. */
    if (!table.slots[words]) memset(table.slots, 0, 8 * words), table.slots[words - 1] = 1;
    for (size_t start = 0; start < size; start += STEP, keys += STEP * words) {
        size_t step = least(STEP, size - start), missed = 0;
        uint16_t misses[STEP];
        find_slots(words, table, keys, step, slots);
        /* Most keys hit, and that alone is cheap to do without a branch. */
        for (size_t i = 0; i < step; i++) {
            bool hit = same_key(words, slots[i], keys + i * words);
            slots[i][words] += hit, misses[missed] = i, missed += !hit;
        }
        for (size_t i = 0; i < missed; i++) {
            const u64 *key = keys + misses[i] * words;
            u64 *slot = slots[misses[i]], repeats = slot[words], vacant = -(u64)!repeats;
            bool hit = same_key(words, slot, key);
            for (int k = 0; k < words; k++) {
                u64 word = key[k];
                slot[k] ^= (slot[k] ^ word) & vacant, next[k] = word;
            }
            slot[words] = repeats + hit, next += !hit * words;
        }
    }
    return (next - out) / words;
}

GENERIC size_t add_repeats(int words, Table table, const u64 *keys, size_t size, u64 *counts) {
    u64 *slots[STEP], added = 0;
    for (size_t start = 0; start < size; start += STEP, keys += STEP * words) {
        size_t step = least(STEP, size - start);
        find_slots(words, table, keys, step, slots);
        for (size_t i = 0; i < step; i++) {
            u64 repeats = slots[i][words] & -(u64)same_key(words, slots[i], keys + i * words);
            counts[start + i] += repeats, added += repeats;
        }
    }
    return added;
}

/* Both take the words in a key, the table, keys, and an output: as many keys, or their counts. */
static PyObject *run(PyObject *args, bool sifting) {
    Py_buffer slots, keys, out;
    int words;
    if (!PyArg_ParseTuple(args, "iw*y*w*", &words, &slots, &keys, &out)) return NULL;
    PyObject *result = NULL;
    if ((words != 1 && words != 4) || slots.len < 16 * (words + 1) || slots.len > INT32_MAX
        || out.len < keys.len / (sifting ? 1 : words)) {
        PyErr_BadArgument();
    } else {
        Table table = {slots.buf, slots.len / 8 / (words + 1)};
        size_t size = keys.len / 8 / words, value;
        Py_BEGIN_ALLOW_THREADS
        value = sifting ? FOR_WIDTH(sift, words, table, keys.buf, size, out.buf)
                        : FOR_WIDTH(add_repeats, words, table, keys.buf, size, out.buf);
        Py_END_ALLOW_THREADS
        result = PyLong_FromSize_t(value);
    }
    PyBuffer_Release(&slots), PyBuffer_Release(&keys), PyBuffer_Release(&out);
    return result;
}

static PyObject *py_sift(PyObject *module, PyObject *args) { return run(args, true); }
static PyObject *py_add_repeats(PyObject *module, PyObject *args) { return run(args, false); }

PyMethodDef repeats_methods[] = {
    {"sift", py_sift, METH_VARARGS, NULL}, {"add_repeats", py_add_repeats, METH_VARARGS, NULL}, {NULL}};
