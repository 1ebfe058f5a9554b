#!/bin/sh
# Run the demo on conda-forge's current Python, which is built against old headers and so lacks some of
# Linux's calls.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
micromamba create --quiet --yes --prefix "$work/python" --channel conda-forge python
git checkout-index --all --prefix="$work/tree/"
make -C "$work/tree" demo PYTHON="$work/python/bin/python"
