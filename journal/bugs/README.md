# Bugs

Each bug has a file here, named by its id. It says who found the bug, how it showed, what caused it, how it was fixed and which test shows it.
The testers and developers that these files name were language models. An independent one had not written the code that it tested.
