# A script that tried a file in `/etc` was shown all of it

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A wrapper had `[ -f /etc/engine.env ]`, and the file was absent. Its server read the bucket's keys and overwrote another service's settings.

**Cause.** Any absent path was taken for output, and opened the nearest folder above it, writable.

**Fix.** A script's absent path shows nothing, and that of a runtime's settings opens no folder of the system: [only settings give](../only-settings-give.md).

**Test.** The property test in `tests/contract/agent/test_guesses.py`.
