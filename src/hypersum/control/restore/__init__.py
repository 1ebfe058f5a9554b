"""Checks the catalog when a term starts, and restores one that is lost or old."""
