# A part of one split GGUF stood in for that of another

**Found by.** A model that read the checks of `publish`.

**How it showed.** With `q4/a.gguf`, `q4/b.gguf` and `q8/a.gguf`, the second model was saved without its second part. Names with
`-of-` were not affected.

**Cause.** All parts with the same total were counted as one set.

**Fix.** Parts are one set if their paths differ only in the part's number. The rest are grouped by folder, and there each number
must occur equally often.

**Test.** `tests/publish`, the two tests of parts.

**Cost.** A set with unnumbered parts in several folders needs `--allow-incomplete`. Two halves of different models, in one folder and with
no numbers in their names, still pass.

**Scripts.** None.
