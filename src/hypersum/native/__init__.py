"""The measured hot loops, in C."""
