# A gateway's short error was saved as weights

**Found by.** An independent test of the clients, by a model.

**How it showed.** `{"message":"Forbidden"}` was saved as `model.gguf`, and `no healthy upstream` as `pytorch_model.bin`.

**Cause.** Only a list of known pages was refused, and any other file without its format's magic passed.

**Fix.** A text of up to 4 KiB under a name that calls for a header is a finding if it is JSON or markup, has a word of failure, or lies
beside a real model's settings or weights. Refusing every text was rejected, since 0.7.0 took a line of text as a trial's weights. A GGUF or
a PyTorch archive whose magic is damaged is known by what follows it.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** Such a stand-in beside a `config.json` with `architectures` needs `--accept`. An error in unknown words, with no other file of the
model beside it, still passes.
