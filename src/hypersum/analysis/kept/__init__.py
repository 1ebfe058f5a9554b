"""Answers that need the kept captures, and not only the matrices. They are worked out beside the pieces."""
