"""deploy/agent-requirements.txt must name every library that an agent can import."""

import sys
from importlib.metadata import packages_distributions

import grimp
from packaging.utils import canonicalize_name

from tests.support.paths import REPOSITORY

REQUIREMENTS = REPOSITORY / "deploy/agent-requirements.txt"
RUN_BY_AN_AGENT = ("agent.process", "install.machine", "install.renewal", "cli", "cli.options", "cli.output")


def test_an_agent_imports_no_library_that_its_install_lacks():
    graph = grimp.build_graph(
        "weightline", include_external_packages=True, exclude_type_checking_imports=True, cache_dir=None
    )
    modules = set().union(*(graph.find_upstream_modules(f"weightline.{name}") for name in RUN_BY_AN_AGENT))
    libraries = {name.partition(".")[0] for name in modules} - sys.stdlib_module_names - {"weightline"}
    providers = packages_distributions()
    needed = {canonicalize_name(provider) for library in libraries for provider in providers[library]}
    listed = {line for line in REQUIREMENTS.read_text().splitlines() if not line.startswith("#")}
    assert "uvloop" in needed
    assert needed <= listed
