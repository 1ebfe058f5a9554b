# Needs Linux, Python 3.11 or newer with its venv module and headers, and a C compiler. No root.
PYTHON ?= python3
BIN := .venv/bin
SYNC := $(BIN)/uv sync --quiet --frozen --inexact --compile-bytecode --python $(BIN)/python
# Many tests start a cluster, so a worker has two cores to itself where there are that many.
JOBS ?= $(shell cores=$$(nproc); echo $$((cores <= 4 ? 2 : cores >= 24 ? 12 : cores / 2)))

.PHONY: install demo test test-slow lint test-tools

install: $(BIN)/uv
	$(SYNC)

demo: install
	$(BIN)/hypersum demo

test: lint
	$(BIN)/pytest -n $(JOBS) --dist worksteal -ra -m "not slow" $(TESTS)

test-slow: test-tools
	$(BIN)/pytest -n $(JOBS) --dist worksteal -ra -m slow $(TESTS)

lint: test-tools
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

test-tools: $(BIN)/uv
	$(SYNC) --group test
	@command -v etcd >/dev/null || { sh scripts/get-etcd.sh .tools && ln -sf ../../.tools/etcd $(BIN)/etcd; }

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet "uv>=0.14,<0.15"
