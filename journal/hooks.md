# Giving a running server further copies

**Problem.** Each adapter or release restarted every server, and an engine began its imports only after the fetch. A compiled vLLM took 131 to 148 s to a new release's first token.
Attaching, reloading and prestarting each had to keep the first promise, through any death of the agent.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the agent pins and checks a further copy | Each load is a `Hold` with a made-up start. The store, the line of small pins, page locks and the read beneath serve it unchanged | A second path would repeat each rule of a launch |
| Who runs a hook | The keeper, which notes each step in its memory file | An agent that died in a call could not know whether to repeat it |
| Who times a hook | The agent, since only it can have the server replaced | |
| How many run at once | One, in the order asked. So a name is detached before it is attached again | Several: an engine would need its own locks. The price is that a slow hook delays the next |
| When a pin ends | When `umount` succeeds, which the kernel refuses while a file is open or mapped | Searching `/proc` races with the server |
| A prestart's launch | It is the first load, so adoption and "at most once" come with it | Killing unlaunched processes at an agent's restart would waste their start-up |
| `on_attach` answers with a failure | Only the attachment fails | Replacing the server would let one bad adapter stop every replica, and then each replacement |

An `on_load` that succeeds, does nothing and holds no old file is not detected. Asking that it open a new file would condemn a server that rightly reads at each request.

## What each part gains alone

These ran on four cores of a host at a load of 30 to 110.

| Change | Without | With |
|---|---|---|
| Prestart: a fetch of 8.2 s and a start-up of 8.2 s | 16.34, 16.39 s; once 24.34 s, where the pin alone took 16.19 s | 8.44, 8.30, 8.31 s |
| One model path for all releases, with an inherited cache: vLLM's restart | 131, 148, 146 s | 49, 54, 45 s |
| A reload in place of that restart | 49, 54, 45 s | 0.81, 1.17, 0.87 s |

With no pause between starts, the prestart took 10.0 to 10.8 s, and the plain start up to 17.8 s. In a rerun the extra time lay before the pin. Every victim on that one machine is a sole copy, which is the likely cause.

## Wrong guesses

- **That loads could wait for the write-back.** A release that is rebuilt from a delta is in memory long before the disk has it, so that wait was the longest stage of its roll. Loads now get a private copy, as launches do.
- **That a keeper's notes could only grow.** Each adapter leaves its requests there for the server's life. The agent now adds a summary and punches a hole over the rest.
- **That vLLM's own routes would do** (0.32). `unload_lora_adapter` only forgets the name, while a request in flight may read the files again. `reload_weights` keeps the old tokenizer, configuration and prefix cache, and only warns of a missing tensor.
  Both would be open to any client. Hence `deploy/weightline_vllm.py`.
- **That reading its source was enough.** The tests found two wrong answers in its CPU build, which the wrapper mends. In a mixed batch, a request with no adapter got the one in the last slot.
  After a reload, a head that is tied to the embeddings kept its packed copy of the old ones.
- **That forking the engine would spare its imports.** On a CPU vLLM always spawns, so this could not be tested and was taken out. Only the API server's imports overlap the fetch.
