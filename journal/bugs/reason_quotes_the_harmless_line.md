# A failure's reason quoted the harmless line

**Found by** a model that tried the product as a new user.

**How it showed.** Triton could not open its port. The reason had its complaint about NVML and a closing note, and not the error.

**Cause.** A bare `Error:` counted as an exception, which ended the search. No logger's mark of severity was known but vLLM's.

**Fix.** Lines that glog, Rust's tracing, logfmt or a JSON log mark as errors count too, and outrank a bare `Error:`. A named exception still comes first.

**Test.** `tests/unit/agent/test_exit_reasons.py`.

**Cost.** None.
