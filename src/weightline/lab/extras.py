"""Parts of the lab that need libraries which an agent should not have to install."""

from importlib.util import find_spec

from weightline.records.reasons import Code, WeightlineError


def require_lab_extra(module: str, purpose: str) -> None:
    if find_spec(module) is None:
        message = f"{purpose} needs {module}; install Weightline with `pip install '.[lab]'`"
        raise WeightlineError(Code.BAD_CONFIG, message)
