# The tutorial's runtime refused a stable name for its model

**Found by** a model that tried the product as a new user.

**How it showed.** A request for the deployment's name was refused, so a roll broke clients that name the model.

**Cause.** `transformers serve` answers only to the path that it was given, which holds the tag.

**Fix.** The runtime gives it a link with the deployment's name, and `examples/ask.py` asks for that name.

**Test.** `tests/system/agent/test_ordinary_runtimes.py` runs the example with a stand-in.

**Cost.** None.
