"""Copies of published days in a folder or an S3 bucket. docs/archive.md has the layout."""
