# A script's output vanished in `HOME`, and `~/.docker/bin` showed `~/.docker`

**Found by** a model that tested confinement.

**How it showed.** `echo >> ~/usage.jsonl` succeeded in the private `HOME`. A program in a dot folder's `bin` got the whole folder, with its keys.

**Cause.** A script may only be trying a path, so the start could not be refused for it. The folder above a `bin` passed for an installation.

**Fix.** Such a path is a link to a place in the read-only root, so a test finds nothing and a write fails. A dot folder gives only its libraries, unless it is a virtual or conda environment.

**Test.** `tests/contract/agent/test_secrets_in_home.py`.

**Cost.** A script that uses a new folder in `HOME` as scratch now fails until that is made.

**A limit.** A path that no text spells out cannot be told from a library's cache, which must be writable. A read-only `HOME` would break those libraries, and a lasting one would let each server leave code for the next.
