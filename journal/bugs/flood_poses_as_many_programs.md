# A flood with a new `User-Agent` for each call crowded out other programs

**Found by** a model that read the journal's admitted limits.

**How it showed.** A program with the same address and token as the flood got 429.

**Cause.** Each name counted as a program with its own share.

**Fix.** Calls with a name that has not been seen before count as one program's. A flood that repeats many names still passes for as many programs. No fix is possible for that: its calls are the very ones that so many modest programs would send. Tokens of their own tell programs apart.

**Test.** `tests/api/test_posing.py`, and an expected failure for the rest in `tests/controller/test_known_limits.py`.

**Cost.** A controller remembers up to 65,536 hashes of names. Beside such a flood, a program's first call can get 429.

**Scripts.** None; the tests show it.
