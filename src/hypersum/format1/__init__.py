"""Migrates a cluster or a folder from format 1. What only reads old data is in the layers below."""
