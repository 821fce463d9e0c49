# The vLLM hooks reload only plain models, and check each weight

**Problem.** vLLM reported success for reloads that kept an old layer or scrambled the experts, and for adapters that it ignored.

**Options.** Only the last was built.

- Comparing answers with a fresh engine's is the only whole proof, but it takes the memory and the time that a reload is meant to save.
- Reloading the old release first, and comparing answers, doubles the time. It finds scrambled weights, but not stale ones.
- A list of architectures would restart every ordinary model that is not on it.
- A list of kinds of layer covers those. A model passes if only linear, embedding and norm layers have parameters, and no other layer keeps a tensor or a step that could derive from them.

**The check.** vLLM's own list of loaded names depends on each model's code, and may be absent. So the hook writes a NaN into each parameter, and sees that it has gone after the reload. On a CPU it also sees that each packed copy is new.

**Not done.** The experts could be packed again on a CPU, but each GPU backend does that in its own way, and none was tried.
