/* The loops behind protocol/stripes.py. All are linear over GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"

enum { BLOCK = 64, TABLES = 5, STEP = 4096 };

static inline uint8_t twice(uint8_t value) { return (uint8_t)(value + value) ^ ((int8_t)value < 0 ? 0x1d : 0); }

/* out += factor * in, by doubling, a cache's worth at a time. Parity's own factors take one pass. */
CLONED static void add_scaled(uint8_t *restrict out, const uint8_t *restrict in, size_t size, unsigned factor) {
    switch (factor) {
    case 1: for (size_t i = 0; i < size; i++) out[i] ^= in[i]; return;
    case 2: for (size_t i = 0; i < size; i++) out[i] ^= twice(in[i]); return;
    case 4: for (size_t i = 0; i < size; i++) out[i] ^= twice(twice(in[i])); return;
    case 8: for (size_t i = 0; i < size; i++) out[i] ^= twice(twice(twice(in[i]))); return;
    }
    uint8_t power[STEP];
    for (size_t start = 0; start < size; start += STEP, out += STEP, in += STEP) {
        size_t step = least(STEP, size - start);
        memcpy(power, in, step);
        for (unsigned bits = factor; bits; bits >>= 1) {
            if (bits & 1)
                for (size_t i = 0; i < step; i++) out[i] ^= power[i];
            if (bits > 1)
                for (size_t i = 0; i < step; i++) power[i] = twice(power[i]);
        }
    }
}

/* Adds each block to one of the 256 buckets of each table. The seed and the block's number choose which. */
CLONED static void scatter(uint8_t *restrict buckets, const uint8_t *restrict in, size_t blocks, u64 seed, u64 first) {
    for (size_t block = 0; block < blocks; block++, in += BLOCK) {
        __builtin_prefetch(in + STEP); /* The bytes have left the core's cache while they waited for a thread. */
        u64 label = seed + (first + block) * GOLDEN; /* SplitMix64. */
        label = (label ^ label >> 30) * 0xBF58476D1CE4E5B9u;
        label = (label ^ label >> 27) * 0x94D049BB133111EBu;
        label ^= label >> 31;
        for (int table = 0; table < TABLES; table++, label >>= 8)
            for (int i = 0; i < BLOCK; i++) buckets[(table * 256 + (label & 255)) * BLOCK + i] ^= in[i];
    }
}

/* The buckets have a block to spare, so that each can be one line of the cache. */
enum { BUCKETS_BYTES = (TABLES * 256 + 1) * BLOCK };
static uint8_t *first_bucket(const Py_buffer *buckets) { return (uint8_t *)buckets->buf + -(uintptr_t)buckets->buf % BLOCK; }

static PyObject *py_add_scaled(PyObject *module, PyObject *args) {
    Py_buffer out, in;
    unsigned char factor;
    if (!PyArg_ParseTuple(args, "w*y*b", &out, &in, &factor)) return NULL;
    bool fits = in.len <= out.len;
    Py_BEGIN_ALLOW_THREADS
    if (fits) add_scaled(out.buf, in.buf, in.len, factor);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&out), PyBuffer_Release(&in);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "add_scaled: the output is too short");
}

static PyObject *py_scatter(PyObject *module, PyObject *args) {
    Py_buffer buckets, in;
    unsigned long long seed, first;
    if (!PyArg_ParseTuple(args, "w*y*KK", &buckets, &in, &seed, &first)) return NULL;
    bool fits = buckets.len == BUCKETS_BYTES && in.len % BLOCK == 0;
    Py_BEGIN_ALLOW_THREADS
    if (fits) scatter(first_bucket(&buckets), in.buf, in.len / BLOCK, seed, first);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&buckets), PyBuffer_Release(&in);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "scatter: the buffers don't match");
}

/* For each table and each bit of a label, from the top, the sum of the buckets that have that bit. */
static PyObject *py_fold_buckets(PyObject *module, PyObject *args) {
    Py_buffer buckets;
    uint8_t sums[TABLES][8][BLOCK] = {0};
    if (!PyArg_ParseTuple(args, "y*", &buckets)) return NULL;
    bool fits = buckets.len == BUCKETS_BYTES;
    const uint8_t *in = first_bucket(&buckets);
    for (int bucket = 0; fits && bucket < TABLES * 256; bucket++, in += BLOCK)
        for (int bit = 0; bit < 8; bit++)
            if (bucket & 128 >> bit)
                for (int i = 0; i < BLOCK; i++) sums[bucket / 256][bit][i] ^= in[i];
    PyBuffer_Release(&buckets);
    if (!fits) return PyErr_Format(PyExc_ValueError, "fold_buckets: the buffer has the wrong size");
    return PyBytes_FromStringAndSize((char *)sums, sizeof sums);
}

PyMethodDef parity_methods[] = {
    {"add_scaled", py_add_scaled, METH_VARARGS, NULL}, {"scatter", py_scatter, METH_VARARGS, NULL},
    {"fold_buckets", py_fold_buckets, METH_VARARGS, NULL}, {NULL}};
