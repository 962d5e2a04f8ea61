PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check

# The tests start hundreds of processes, each of which would compile the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test smoke lint format lock

demo: .venv/installed
	$(BIN)/fidsync demo

test: .venv/installed-dev
	$(BIN)/pytest -n auto --maxprocesses 8 --dist loadfile --no-loadscope-reorder $(PYTEST_FLAGS)

smoke: .venv/installed-all
	$(BIN)/pytest -n 2 --maxschedchunk 1 tests/smoke/run_scripts.py $(PYTEST_FLAGS)

lint: .venv/installed-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/installed-dev
	$(BIN)/ruff check --fix
	$(BIN)/ruff format

# Keeps the locked versions where possible. LOCK_FLAGS=--upgrade selects the newest.
lock: | $(BIN)/pip
	$(INSTALL) uv
	$(BIN)/uv pip compile pyproject.toml --quiet --all-extras --universal --python-version 3.11 \
		--no-annotate --custom-compile-command 'make lock' --output-file requirements.lock $(LOCK_FLAGS)

.venv/installed: pyproject.toml | $(BIN)/pip
	$(INSTALL) --editable .
	touch $@

.venv/installed-dev: pyproject.toml requirements.lock | $(BIN)/pip
	$(INSTALL) --constraint requirements.lock --editable '.[dev]'
	touch $@ .venv/installed

.venv/installed-all: .venv/installed-dev
	$(INSTALL) --requirement requirements.lock
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv
