#define PY_SSIZE_T_CLEAN
#include <Python.h>

PyMethodDef matrix_methods[] = {{NULL}};
