"""Reading a pickle without importing or running anything that it names."""

import pickle
from typing import Any

from weightline.publish.formats.base import BrokenFile, Reader
from weightline.records.reasons import WeightlineError

_PEEK_BYTES = 4096


class _Fillable(type):
    def _ignore(cls, *_: object) -> None:
        pass

    __setstate__ = __setitem__ = append = extend = add = _ignore


class Placeholder(metaclass=_Fillable):
    """Stands for every class and function that a pickle names, and for all that they make.

    What a call returns may be used as a class: `getattr` gives nested ones, and cloudpickle builds its own.
    """

    def __new__(cls, *_: object, **__: object) -> Any:
        return cls


class Skimmer(pickle.Unpickler):
    def __init__(self, file: Reader, **classes: type) -> None:
        """`classes` stand for those of their names."""
        exact: Any = _Exact(file)
        super().__init__(exact, encoding="latin1")
        self._file, self._classes = file, classes

    def find_class(self, module: str, name: str) -> Any:
        return self._classes.get(name) or _Fillable(name, (Placeholder,), {})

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
    """Offers only the calls with which an unpickler leaves the file at its pickle's end."""

    def __init__(self, file: Reader) -> None:
        self.read = file.read
        self.readline = file.readline
        self._file = file

    def peek(self, size: int) -> bytes:
        """Without this, the unpickler calls `read` for each opcode."""
        at = self._file.tell()
        data = self._file.read(min(size, _PEEK_BYTES))
        self._file.seek(at)
        return data
