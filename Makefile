PYTHON ?= python3
BIN := .venv/bin

.PHONY: setup demo demo-kubernetes downloads check test test-unit test-vllm test-image lint docs lock

setup: .venv/installed

.venv/installed: requirements.lock pyproject.toml hatch_build.py $(wildcard src/weightline/transfer/*.[ch] src/weightline/transfer/*.zig)
	test -x $(BIN)/uv || ($(PYTHON) -m venv .venv && $(BIN)/pip install --quiet uv)
	$(BIN)/uv pip install --quiet --compile-bytecode --reinstall-package weightline --python $(BIN)/python -r requirements.lock -e .
	touch $@

demo: setup
	$(BIN)/weightline demo

# It needs root, to confine a real kubelet in a user namespace.
demo-kubernetes: setup
	$(BIN)/python -m tests.system.kubernetes.demo

# The programs and the model that the tests use go into the user's cache.
downloads: setup
	$(BIN)/python -m tests.support.downloads $(if $(ETCD),--etcd $(ETCD))

# The quick gate: the unit tests, the simulations of single parts, a few seeds of every other, and one real cluster.
check: lint
	$(BIN)/pytest -q -n $$(nproc) --dist worksteal tests/unit $(addprefix tests/simulation/,agent catalog fanout scheduler)
	$(BIN)/python -m tests.simulation --every --seeds 3
	$(BIN)/pytest -q tests/system/e2e/test_main_job.py

test: downloads
	$(BIN)/python -m tests.support.phases

# It takes under a minute on four cores.
test-unit: setup
	$(BIN)/pytest tests/unit -n $$(nproc) --maxprocesses 8 --dist worksteal

# It installs 3.5 GB on first use, and takes six to ten minutes.
test-vllm: setup
	$(BIN)/python -m tests.support.vllm.install
	$(BIN)/pytest tests/system/vllm

# It needs root, buildah and mmdebstrap.
test-image: setup
	tests/system/kubernetes/build_image.sh .venv/image.tar
	WEIGHTLINE_TEST_IMAGE=.venv/image.tar $(BIN)/pytest tests/system/kubernetes/test_real_kubelet.py tests/system/kubernetes/test_controller_pods.py

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Makes the generated pages of docs/reference from the code.
docs: setup
	$(BIN)/python -m tools.reference

lock:
	$(BIN)/uv pip compile --quiet --universal --no-header --no-annotate --all-extras pyproject.toml -o requirements.lock
