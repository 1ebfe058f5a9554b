#!/bin/sh
# Run the demo and the quick tests on conda-forge's current Python. It is the newest, and it is built against
# old headers and so lacks some of Linux's calls.
set -eu
work=$(mktemp -d)
scratch=$(mktemp -d -p /dev/shm XXX)
chmod 755 "$work" "$scratch"
trap 'rm -rf "$work" "$scratch"' EXIT
micromamba create --quiet --yes --prefix "$work/python" --channel conda-forge python
git checkout-index --all --prefix="$work/tree/"
make -C "$work/tree" demo PYTHON="$work/python/bin/python"
# Three workers take about six minutes, beside the other tests. The lint is the same on every Python.
make -C "$work/tree" test-tools
make -C "$work/tree" test --assume-old=lint JOBS=3 SCRATCH="$scratch" TESTS=-q
