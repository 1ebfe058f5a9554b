"""Synthetic days of traffic, and the truth about them.

The truth comes from the generator's own arrays. Only `check` imports the code under test.
"""
