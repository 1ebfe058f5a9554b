# Bugs

Each bug has a file here, named by its id. It says who found the bug, how it showed, what caused it, how it was fixed and which test shows it.
It names source files as they were then. Many have since moved into subpackages, or gone with the rule that they held.
The testers and developers that these files name were language models. An independent one had not written the code that it tested.
