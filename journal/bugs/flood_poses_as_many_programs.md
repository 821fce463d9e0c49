# A flood with a new `User-Agent` for each call crowded out other programs

**Found by** a model that read the journal's admitted limits.

**How it showed.** A program with the same address and token as the flood got 429.

**Cause.** Each name counted as a program with its own share.

**Fix.** Calls with a name that has not been seen before count as one program's. A flood that repeats many names still passes for as many programs. No fix is possible for that: its calls are the very ones that so many modest programs would send. Tokens of their own tell programs apart.

**Tried and dropped.** A flood ignores `Retry-After`, so a prototype counted all names that called again within a second of a refusal as one program. It ran on the real limiter in a simulation, one run each, with 100 places, calls of 0.2 s and a flood of 5,000 a second. The table has the share of a modest program's calls that were admitted, without and with it.

| Flood | 1 call a second | 10 calls a second |
|---|---|---|
| 100 names | 25%, 100% | 11%, 8% |
| 1,000 names | 0%, 100% | 5%, 4% |
| 20,000 names | 0%, 0% | 7%, 7% |
| One name, beside 15 other flooding sources | 100%, 100% | 76%, 1% |

It helps only a slow caller beside few names. With more names each one keeps to `Retry-After`. And a modest program with several calls a second is taken for part of the flood after one refusal, which the last row shows to be worse than before.

**Test.** `tests/system/api/test_requests.py`, and `tests/unit/controller/test_history.py` for the tokens. The README lists the rest as a limit.

**Cost.** A controller remembers up to 65,536 hashes of names. Beside such a flood, a program's first call can get 429.

**Scripts.** None; the tests show it.
