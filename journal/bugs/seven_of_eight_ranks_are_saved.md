# Seven of eight ranks were saved

**Found by** an independent test of publishing, by a model.

**How it showed.** A multimodal model's state was called whole without its last rank.

**Cause.** The heads were read only from the top of `config.json`.

**Fix.** They are also read from the language model's section, and under their other names.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
