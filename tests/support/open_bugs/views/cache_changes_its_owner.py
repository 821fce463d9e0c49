"""A root agent's server gives up root for the user who owns ~/.triton, and compiles a kernel there. The control stays root."""

import os

from kit import CONTROL, Machine, does, folder, judge, runtime


def main():
    (cache := (home := folder()) / ".triton").mkdir()
    os.chown(cache, 65534, 65534)
    become = "" if CONTROL else "setpriv --reuid 65534 --regid 65534 --clear-groups"
    said = does(Machine(runtime(), home).launch(), f"{become} mkdir {cache}/cache")
    return said, f"Making a folder in the cache gave: {said or 'no error'}"


judge(main)
