"""Receipts, cuts, the reduction tree, manifests and their checks. No I/O."""
