# Bugs

Each bug has a file here, named by its id. It says who found the bug, how it showed, what caused it, how it was fixed and which test shows it.
