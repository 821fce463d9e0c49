"""The error of a command line that is wrong in itself."""

from weightline.records.reasons import Code, WeightlineError


class UsageError(WeightlineError):
    """The command exits with 2, as when the parser finds the mistake."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.BAD_REQUEST, message)
