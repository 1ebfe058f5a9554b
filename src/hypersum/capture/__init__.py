"""Decompression, capture formats, windows and leaves. Knows nothing of the cluster."""
