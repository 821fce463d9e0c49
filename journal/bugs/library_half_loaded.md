# Two threads' first use of a bucket could fail

**Found by.** A model that timed the fixes.

**How it showed.** One benchmark run in six ended with "partially initialized module 'obstore' has no attribute 'get_async'".

**Cause.** The library is loaded on first use. Two threads that began with different parts of it waited for each other, and Python
let one go on with half of it. Release 0.5.0 loads it in the same way.

**Fix.** Each first use loads the whole package before any part.

**Tried and dropped.** A test that delayed only the first thread passed without the fix, since that thread then noticed the circle
itself.

**Test.** `tests/contract/origin/test_first_use.py`.

**Cost.** None.

**Scripts.** None.
