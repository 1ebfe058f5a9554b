"""Synthetic captures, and the truth about them."""
