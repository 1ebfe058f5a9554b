/* The one native module. Its functions loop over buffers that Python owns, without the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

extern PyMethodDef matrix_methods[], walk_methods[], repeats_methods[], text_methods[], handover_methods[];
extern PyMethodDef parity_methods[], packets_methods[], recipe_methods[], recipe_zstd_methods[], recipe_gzip_methods[];
extern PyMethodDef ranges_methods[], survey_methods[], index_methods[], tallies_methods[], entries_methods[];

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_loops", NULL, -1, matrix_methods};

PyMODINIT_FUNC PyInit__loops(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddFunctions(module, walk_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, repeats_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, tallies_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, entries_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, text_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, handover_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, parity_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, packets_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, recipe_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, recipe_zstd_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, recipe_gzip_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, index_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, ranges_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, survey_methods) < 0) Py_CLEAR(module);
    return module;
}
