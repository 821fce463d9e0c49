# Some stopped downloads passed for whole models

**Found by.** A model that read the admitted faults.

**How it showed.** A model's settings and tokenizer with no weights were saved. So was a folder with a part that is itself a folder, or
whose name has no ending of its own.

**Cause.** Any tokenizer excused the lack of weights. Parts were known only by what follows a dot after the weights' name.

**Fix.** `generation_config.json` and `.gitattributes` come before the weights and never with a tokenizer alone, so with either the lack is
a finding. The parts of Safari, Cyberduck, s5cmd, gdown, Ollama, GNOME and Thunder are known. Their names are from memory, and none of those
programs was run. A tokenizer with only `config.json` is file for file what `AutoTokenizer` fetches, and still passes.

**Test.** `tests/contract/publish/test_stated_contents.py` and `test_unfinished_copies.py`.

**Cost.** A tokenizer that is published with `generation_config.json` needs `--accept config.json`, or patterns that leave the weights out.
