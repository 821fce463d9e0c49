# A snapshot whose `from_pretrained` was stopped in its weights was saved as a version

**Found by** a model that tested publishing.

**How it showed.** `from_pretrained`, `hf download REPO FILE` or `hf_hub_download` got Ctrl-C in weights that are not sharded. `publish` of the snapshot saved `config.json` alone, and the name was taken.

**Cause.** Downloads of single files write no listing, and one that fails deletes its part. Its lock stays, but locks were only compared with a listing.

**Fix.** Without a listing, a lock with no blob refuses a snapshot, or a pipeline's part, that has no weights, if the patterns would take some. `--allow-incomplete` lifts it. A cache without links moves every blob away, so there the locks must outnumber the snapshot's files.

**Tried and dropped.** Refusing on any such lock, on paper: a lock outlives a blob that was pruned, and may be another commit's.

**Test.** `tests/publish`.

**Cost.** A snapshot that is meant to have no weights needs `--include` or `--allow-incomplete` if its repository has such a lock. Not seen: a download that stops between two files, which leaves no trace, or in a later file, such as the tokenizer.

**Scripts.** `stopped_from_pretrained_is_saved`
