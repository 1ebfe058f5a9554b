#!/bin/sh
# Run the demo on conda-forge's current Python, which is built against old headers and so lacks some of
# Linux's calls. Then test the catalog on its etcd, the oldest supported. Needs `make test-tools` first.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
micromamba create --quiet --yes --prefix "$work/python" --channel conda-forge python
micromamba create --quiet --yes --prefix "$work/etcd" --channel conda-forge etcd
git checkout-index --all --prefix="$work/tree/"
make -C "$work/tree" demo PYTHON="$work/python/bin/python"
PATH="$work/etcd/bin:$PATH" .venv/bin/pytest -q tests/ops/test_catalog.py -k etcd
