# A source's URL that had lost a part meant another source

**Found by.** A model that read the clients.

**How it showed.** `hf://ORG/REPO@`, as from an unset variable, published `main`, and `file://./x` published `/x`.

**Cause.** An empty revision had a default, and a file URL's host was ignored.

**Fix.** Both are refused. The same reading found that a drain advised `weightline stop` for a Pod's start, and that `Client.verify` took
one name for its letters. Both are mended.

**Test.** `tests/unit/publish/test_source_urls.py`, and `tests/unit/cli/test_drain_names_pins.py`.

**Cost.** None.
