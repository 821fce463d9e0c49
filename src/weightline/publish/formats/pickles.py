"""Reading a pickle without importing or running anything that it names."""

import pickle
from typing import Any

from weightline.publish.formats.base import BrokenFile, Reader
from weightline.records.reasons import WeightlineError


class Placeholder:
    """Stands for every class and function that a pickle names."""

    def __init__(self, *_: object, **__: object) -> None:
        pass

    __call__ = __setstate__ = __setitem__ = append = extend = add = __init__


class Skimmer(pickle.Unpickler):
    def __init__(self, file: Reader, **classes: type) -> None:
        """`classes` stand for those of their names."""
        exact: Any = _Exact(file)
        super().__init__(exact, encoding="latin1")
        self._file, self._classes = file, classes

    def find_class(self, module: str, name: str) -> type:
        return self._classes.get(name) or type(name, (Placeholder,), {})

    def skim(self) -> bool:
        """Passes over the next pickle, and says whether it could be read."""
        try:
            self.load()
        except WeightlineError:
            raise
        except Exception:  # A pickle that needs its real classes can fail in any way.
            if self._file.tell() >= self._file.size:
                raise BrokenFile("is cut short inside its header") from None
            return False
        return True


class _Exact:
    """Offers only the two calls with which an unpickler reads nothing past its pickle's end."""

    def __init__(self, file: Reader) -> None:
        self.read = file.read
        self.readline = file.readline
