"""Cells written out in other programs' formats."""
