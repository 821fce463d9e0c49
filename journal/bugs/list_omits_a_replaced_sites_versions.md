# Lists lacked the versions of a site that was replaced

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After another cluster took a removed site's name, a third site did not list what the former had saved.

**Cause.** A site left out each version whose saver, by name, was asked too.

**Fix.** Every site names all that it has. A purge likewise no longer takes an answer under a saver's name for the saver's, and reads the claim.

**Test.** `tests/simulation/test_namesake_stories.py` covers the list. The purge's case was found by reading, and has no test of its own. See `controller/sessions/shared_files.py`.

**Cost.** Each site sends up to a page of names for each page. While a site is away, the first purge reads the claim of every version that this site has not imported.
