/* Adds up the cells in each of many ranges of keys, in one walk. _loops.pyi says what each function gives. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"

enum { STRIDE = 16, DAYS_SHIFT = 12, INSIDE_SHIFT = 18, PROBE_PACKETS = 5, MAX_DAYS = 63 }; /* See hunt/tables.py. */
typedef enum { CELLS, ROWS, NEW } Kind;

#define RAISE(most, value) (most = (value) > most ? (value) : most)
#define KEY(at) (cells.keys + (at) * words)
#define IS_WITHIN(at) ((at) < cells.size && !less(words, ends + words, KEY(at)))

/* `out` has `size` columns, one for each range. */
GENERIC void walk(int words, Kind kind, Run cells, const u64 *ends, size_t size, u64 *out, size_t days) {
    size_t at = 0;
    for (size_t n = 0; n < size; n++, ends += 2 * words, out++) {
        for (size_t step = 16 * STRIDE; step; step /= 16)
            while (at + step <= cells.size && less(words, KEY(at + step - 1), ends)) at += step;
        u64 sums[5] = {0}, row_packets = 0, row_cells = 0, links[MAX_DAYS + 1][5];
        if (kind == NEW) memset(links, 0, (days + 1) * sizeof *links);
        for (size_t before = at, step; IS_WITHIN(at); before = at, at += step) {
            u64 count = cells.counts[at], most = count;
            step = 1;
            if (kind == NEW) { /* What is not new goes to a spare day, since a branch would be guessed wrong. */
                u64 day = count % (1 << INSIDE_SHIFT) - (1 << DAYS_SHIFT), packets = count >> (INSIDE_SHIFT + 1);
                u64 *own = links[day < days ? day : days];
                own[4] += packets, own[(count >> INSIDE_SHIFT & 1) + 2 * (packets <= PROBE_PACKETS)]++;
            } else if (at + STRIDE < cells.size && !rows_differ(words, KEY(at), KEY(at + STRIDE)) &&
                       IS_WITHIN(at + STRIDE)) { /* Most cells are in long rows, where keys don't matter. */
                for (; step <= STRIDE; step++) count += cells.counts[at + step], RAISE(most, cells.counts[at + step]);
            }
            u64 same = (u64)rows_differ(words, KEY(at), KEY(before)) - 1;
            row_packets = (row_packets & same) + count, row_cells = (row_cells & same) + step;
            sums[0] += count, sums[1] += step, sums[4] += row_cells == step;
            RAISE(sums[2], kind == ROWS ? row_packets : most), RAISE(sums[3], row_cells);
        }
        for (int i = 0; i < (kind == CELLS ? 3 : kind == ROWS ? 5 : 0); i++) out[i * size] = sums[i];
        for (size_t day = 0; kind == NEW && day < days; day++) {
            u64 *own = links[day], inside = own[1] + own[3];
            u64 measures[] = {own[4], own[0] + own[2] + inside, inside, own[2] + own[3], own[3]};
            for (int i = 0; i < 5; i++) out[(i * days + day) * size] = measures[i];
        }
    }
}

GENERIC PyObject *run(PyObject *args, Kind kind) {
    Py_buffer keys, counts, ends, out;
    int words;
    if (!PyArg_ParseTuple(args, "iy*y*y*w*", &words, &keys, &counts, &ends, &out)) return NULL;
    size_t size = ends.len / (words == 1 ? 16 : 64), height = size ? out.len / 8 / size : 5;
    size_t days = least(height / 5, MAX_DAYS);
    bool fits = (words == 1 || words == 4) && keys.len == words * counts.len && height >= (kind == CELLS ? 3 : 5);
    Run cells = {keys.buf, counts.buf, counts.len / 8};
    Py_BEGIN_ALLOW_THREADS
    if (fits && words == 1) walk(1, kind, cells, ends.buf, size, out.buf, days);
    if (fits && words == 4) walk(4, kind, cells, ends.buf, size, out.buf, days);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&keys), PyBuffer_Release(&counts), PyBuffer_Release(&ends), PyBuffer_Release(&out);
    return fits || PyErr_BadArgument() ? Py_NewRef(Py_None) : NULL;
}

static PyObject *py_cells(PyObject *module, PyObject *args) { return run(args, CELLS); }
static PyObject *py_rows(PyObject *module, PyObject *args) { return run(args, ROWS); }
static PyObject *py_new(PyObject *module, PyObject *args) { return run(args, NEW); }

PyMethodDef ranges_methods[] = {{"sum_cells", py_cells, METH_VARARGS}, {"sum_rows", py_rows, METH_VARARGS},
                                {"sum_new", py_new, METH_VARARGS}, {NULL}};
