# A source's URL that had lost a part meant another source

**Found by.** A model that read the clients.

**How it showed.** `hf://ORG/REPO@`, as from an unset variable, published `main`, and `file://./x` published `/x`.

**Cause.** An empty revision had a default, and a file URL's host was ignored.

**Fix.** Both are refused.

**Test.** `tests/unit/publish/test_source_urls.py`.

**Cost.** None.
