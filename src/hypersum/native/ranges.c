/* Adds up the cells in each of many ranges of keys, in one walk. _loops.pyi says what each function gives. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"

enum { STRIDE = 16, MEASURES = 3 };

#define RAISE(most, value) (most = (value) > most ? (value) : most)
#define KEY(at) (cells.keys + (at) * words)
#define IS_WITHIN(at) ((at) < cells.size && !less(words, ends + words, KEY(at)))

/* `out` has `size` columns, one for each range. */
GENERIC void walk(int words, Run cells, const u64 *ends, size_t size, u64 *out) {
    size_t at = 0;
    for (size_t n = 0; n < size; n++, ends += 2 * words, out++) {
        for (size_t step = 16 * STRIDE; step; step /= 16)
            while (at + step <= cells.size && less(words, KEY(at + step - 1), ends)) at += step;
        u64 packets = 0, most = 0, first = at;
        while (IS_WITHIN(at))
            for (size_t end = at + (IS_WITHIN(at + STRIDE) ? STRIDE : 1); at < end; at++)
                packets += cells.counts[at], RAISE(most, cells.counts[at]);
        out[0] = packets, out[size] = at - first, out[2 * size] = most;
    }
}

static PyObject *py_cells(PyObject *module, PyObject *args) {
    Py_buffer keys, counts, ends, out;
    int words;
    if (!PyArg_ParseTuple(args, "iy*y*y*w*", &words, &keys, &counts, &ends, &out)) return NULL;
    size_t size = ends.len / (words == 1 ? 16 : 64);
    bool fits = (words == 1 || words == 4) && keys.len == words * counts.len && (size_t)out.len >= 8 * MEASURES * size;
    Run cells = {keys.buf, counts.buf, counts.len / 8};
    Py_BEGIN_ALLOW_THREADS
    if (fits && words == 1) walk(1, cells, ends.buf, size, out.buf);
    if (fits && words == 4) walk(4, cells, ends.buf, size, out.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&keys), PyBuffer_Release(&counts), PyBuffer_Release(&ends), PyBuffer_Release(&out);
    return fits || PyErr_BadArgument() ? Py_NewRef(Py_None) : NULL;
}

PyMethodDef ranges_methods[] = {{"sum_cells", py_cells, METH_VARARGS}, {NULL}};
