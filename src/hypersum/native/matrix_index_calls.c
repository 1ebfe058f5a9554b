/* The index's loops as Python functions, which check their buffers. _loops.pyi says what each does. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>
#include <signal.h>

#include "matrix_index.h"

/* A mapped file that the disk can't read, or that somebody has cut short, raises SIGBUS. A cache must not end the
 * process, so that only ends the loop, which holds no lock and no memory of its own. */
static _Thread_local sigjmp_buf *volatile way_out;
static struct sigaction earlier_action;

static void on_bus_error(int number) {
    if (way_out) siglongjmp(*way_out, 1);
    sigaction(number, &earlier_action, NULL), raise(number);
}

static void catch_bus_errors(void) {
    struct sigaction found, own = {.sa_handler = on_bus_error, .sa_flags = SA_NODEFER};
    if (!sigaction(SIGBUS, &own, &found) && found.sa_handler != on_bus_error) earlier_action = found;
}

/* Even a short loop gives up the GIL, since it may wait for the disk. */
#define ON_MAPPED_FILES(result, loop)                         \
    do {                                                      \
        sigjmp_buf here;                                      \
        catch_bus_errors();                                   \
        PyThreadState *thread = PyEval_SaveThread();          \
        if (sigsetjmp(here, 0)) result = MALFORMED;           \
        else way_out = &here, result = (loop);                \
        way_out = NULL, PyEval_RestoreThread(thread);         \
    } while (0)

typedef struct {
    int words, held;
    Py_buffer buffers[5 + 2 * MAX_RUNS];
} Borrowed;

static bool borrow(Borrowed *all, PyObject *object, int flags, Bytes *out) {
    Py_buffer *buffer = all->buffers + all->held;
    if (PyObject_GetBuffer(object, buffer, flags) < 0) return false;
    all->held++, *out = (Bytes){buffer->buf, buffer->len};
    return ((all->words == 1 || all->words == 4) && (uintptr_t)buffer->buf % 8 == 0) || PyErr_BadArgument();
}

static bool borrow_map(Borrowed *all, PyObject *triple, Map *out) {
    PyObject *data;
    unsigned long long entries, seed;
    Bytes bytes;
    if (!PyArg_Parse(triple, "(OKK)", &data, &entries, &seed) || !borrow(all, data, PyBUF_SIMPLE, &bytes)) return false;
    *out = (Map){bytes.data, bytes.size, entries, seed};
    return (entries - 1 < UINT32_MAX && directory_bytes(all->words, groups_of(entries)) <= bytes.size) ||
           PyErr_BadArgument();
}

static bool borrow_room(Borrowed *all, PyObject *room, size_t entries, u64 seed, Map *out) {
    Bytes bytes;
    if (!borrow(all, room, PyBUF_WRITABLE, &bytes)) return false;
    *out = (Map){bytes.data, bytes.size, 0, seed};
    return bytes.size >= map_room(all->words, entries) || PyErr_BadArgument();
}

static void give_back(Borrowed *all) {
    while (all->held) PyBuffer_Release(all->buffers + --all->held);
}

static PyObject *py_map_room(PyObject *module, PyObject *args) {
    unsigned words, entries;
    return PyArg_ParseTuple(args, "II", &words, &entries) ? PyLong_FromSize_t(map_room(words, entries)) : NULL;
}

static PyObject *py_grow_index(PyObject *module, PyObject *args) {
    Borrowed all = {0};
    Growth job;
    PyObject *given[5], *runs;
    unsigned long long seed;
    Bytes keys = {0}, counts = {0}, changes = {0};
    if (!PyArg_ParseTuple(args, "iOOOO!KOO", &all.words, given, given + 1, given + 2, &PyTuple_Type, &runs, &seed,
                          given + 3, given + 4))
        return NULL;
    job.runs = PyTuple_Size(runs);
    bool ready = borrow(&all, given[0], PyBUF_SIMPLE, &keys) && borrow(&all, given[1], PyBUF_SIMPLE, &counts) &&
                 borrow(&all, given[2], PyBUF_WRITABLE, &changes) &&
                 ((counts.size >= 8 && keys.size == counts.size * all.words && changes.size == sizeof(Outline) &&
                   job.runs <= MAX_RUNS) ||
                  PyErr_BadArgument()) &&
                 borrow_room(&all, given[3], counts.size / 8, seed, &job.new_cells) &&
                 borrow_room(&all, given[4], counts.size / 8, seed, &job.new_rows);
    for (size_t i = 0; ready && i < job.runs; i++)
        ready = PyArg_Parse(PyTuple_GetItem(runs, i), "(OO)", given, given + 1) &&
                borrow_map(&all, given[0], job.old_cells + i) && borrow_map(&all, given[1], job.old_rows + i);
    if (!ready) return give_back(&all), NULL;
    job.cells = (Run){(u64 *)keys.data, (u64 *)counts.data, counts.size / 8}, job.changes = (Outline *)changes.data;
    long long stop;
    ON_MAPPED_FILES(stop, grow_index(all.words, &job));
    give_back(&all);
    return Py_BuildValue("L(nn)(nn)", stop, job.new_cells.size, job.new_cells.entries, job.new_rows.size,
                         job.new_rows.entries);
}

static PyObject *py_overlay_maps(PyObject *module, PyObject *args) {
    Borrowed all = {0};
    Map older, newer, out;
    PyObject *given[3];
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "iOOKO", &all.words, given, given + 1, &seed, given + 2)) return NULL;
    if (!(borrow_map(&all, given[0], &older) && borrow_map(&all, given[1], &newer) &&
          borrow_room(&all, given[2], older.entries + newer.entries, seed, &out)))
        return give_back(&all), NULL;
    long long stop;
    ON_MAPPED_FILES(stop, overlay_maps(all.words, &older, &newer, &out));
    give_back(&all);
    return Py_BuildValue("L(nn)", stop, out.size, out.entries);
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
PyMethodDef index_methods[] = {METHOD(map_room), METHOD(grow_index), METHOD(overlay_maps), {NULL}};
