"""Selections, associative arrays, hunting and exports, on any store."""
