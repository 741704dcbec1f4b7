PYTHON ?= python3
VENV ?= .venv

# A simulated schedule depends on the order of sets, and is reproducible only with a fixed hash seed.
test test-all: export PYTHONHASHSEED ?= 0

# An installation compiles them.
KERNEL_SOURCES = $(wildcard src/peermoe/model/*.c)

.PHONY: demo test test-all test-long-faults test-lower-bounds lint

demo: $(VENV)/.installed
	$(VENV)/bin/peermoe demo

test: TEST_SELECTION = -m "not exhaustive and not long_fault"
test-all: TEST_SELECTION = -m "not long_fault"

# Fault tests often wait for a timeout, so there is one worker more than cores. Many tests run a cluster of
# processes, so more than 14 workers would only compete for the cores.
test test-all: $(VENV)/.installed-dev
	$(VENV)/bin/pytest -n $$(($$(nproc) + 1)) --maxprocesses 14 --dist loadfile --no-loadscope-reorder \
		$(TEST_SELECTION) $(PYTEST_ARGUMENTS)

# Each case is a cluster of its own, and needs about three cores.
test-long-faults: $(VENV)/.installed-dev
	$(VENV)/bin/pytest -n $$((($$(nproc) + 2) / 3)) --dist worksteal -m long_fault $(PYTEST_ARGUMENTS)

# Together these use every dependency. The environment is new each time, so that nothing stale hides a fault.
LOWER_BOUND_TESTS = $(addprefix tests/,blobs formats protocol data/test_workbook.py cli/test_operation.py \
	clinic/test_integration.py enrolment/test_wrong_clock.py model/neural model/test_export.py)

test-lower-bounds:
	$(PYTHON) -m venv --clear $(VENV)-lowest
	$(PYTHON) scripts/list_lower_bounds.py > $(VENV)-lowest/requirements.txt
	$(VENV)-lowest/bin/pip install --quiet --disable-pip-version-check --no-compile --editable '.[neural]' \
		--requirement $(VENV)-lowest/requirements.txt hypothesis openapi-spec-validator pytest-asyncio pytest-timeout pytest-xdist
	$(VENV)-lowest/bin/pytest -n 3 --dist loadfile $(LOWER_BOUND_TESTS)

lint: $(VENV)/.installed-dev
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

$(VENV)/bin/pip:
	@$(PYTHON) -c 'import sys; sys.exit(None if sys.version_info >= (3, 11) else "peermoe needs Python 3.11 or newer; name one with PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml $(KERNEL_SOURCES) | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --editable .
	touch $@

# The tests import few of these packages' modules, and compile those on first use. torch comes first, so that no
# extra selects another version.
$(VENV)/.installed-dev: pyproject.toml $(KERNEL_SOURCES) | $(VENV)/bin/pip
	$(VENV)/bin/pip install --quiet --disable-pip-version-check torch==2.13.0
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --no-compile \
		--editable '.[dev,benchmarks,examples,neural,privacy,transformer]'
	touch $@ $(VENV)/.installed
