# A failed read of the runtimes file was never repeated

**Found by** a model that read the agent's code, and reproduced in a test by another.

**How it showed.** A change came while the agent had no descriptor to spare, and it kept the earlier runtimes until the file changed again.

**Cause.** The file's stamp counted as seen whether or not the read worked.

**Fix.** A file that failed is read at every look, and the same error is logged once.

**Test.** `test_a_change_that_could_not_be_read_at_first_is_read_again` in `tests/contract/agent/test_runtimes.py`.

**Cost.** A bad file is parsed twice a second.
