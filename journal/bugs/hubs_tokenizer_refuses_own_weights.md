# A checkpoint that took its tokenizer from the hub was refused

**Found by** a model that tested publishing.

**How it showed.** After `hf download BASE --include 'tokenizer*' --local-dir CKPT`, or into a subfolder, `publish` refused a whole checkpoint for lacking the base's weights. It also refused a download that had been resharded. Release 0.5.0 saved them.

**Cause.** The check for a download without its weights counted only those that the hub's listing names.

**Fix.** Weights that the listing does not name lift that check if the notes show that only a tokenizer's files were fetched, or that the hub's weights had arrived once. The checks for parts and locks still apply.

**Tried and dropped.** Letting any other weights lift it, on paper: a download that stopped early would then pass with its `config.json` beside another model's weights.

**Test.** `tests/publish`.

**Cost.** A checkpoint that took other files too, such as `config.json`, still needs an `--exclude` of the hub's weights, or `--allow-incomplete`.

**Scripts.** `hubs_tokenizer_refuses_own_weights`
