# Telling whether a model is whole

**Problem.** A name is taken for good, so `publish` refuses a broken model. Release 0.6.0 decided from names alone: lists of temporary suffixes, and
patterns for series. Reproductions of public reports showed three kinds of broken model that it saved (a killed rclone of two releases, a missing
rank of TensorRT-LLM, an uncommitted Orbax checkpoint) and eight ordinary folders that it refused. Each widened pattern had refused more whole models, and
the one switch, `--allow-incomplete`, turned every check off.

## Options

| Option | Result |
|---|---|
| More patterns | Not built. Four rounds of them are in `bugs/`, and each caused the next |
| Demand proof (a listing, a checksum file or a loader), and a flag for a bare folder | Not built. It deletes most, but nearly every training run gives a bare folder, so the flag would become a habit and check nothing |
| One reader for each layout, from its own metadata, and a waiver for each finding | Chosen |

A reader in `publish/layouts/` gives a verdict for each model that it recognises, and claims its files. Readers of metadata run first. Names are
read only for files that nobody has claimed, which is why adapters of ranks 1 to 4 are no longer a series. The verdicts of vLLM's sharded state and of TensorRT-LLM list each rank's files.

## What each change gains alone

| Change | Gain |
|---|---|
| Readers of TensorRT-LLM, Orbax, PEFT and `model_index.json` | A missing rank, an uncommitted save, and an adapter or a part with no weights are refused, from any source. Before, a pipeline was judged only beside the hub's notes |
| A description of absent weights is excused by other weights | vLLM's sharded state, a download of one format, and a model that was saved unsharded over its shards are accepted |
| Any name that extends that of weights is a leftover | rclone of any release, WinSCP's `.filepart` and Hadoop's `._COPYING_` are refused with no entry of their own |
| `--accept` | One finding is waived and the others stay |
| `--check` | The only defence against what the files cannot show |

## What did not go as planned

- **The names could not all go.** `model-00002-of-00003`, `consolidated.01.pth` and vLLM's ranks have no other metadata, and dropping them would have saved models that 0.6.0 refused.
  The hub's notes stayed too, since they are that downloader's own record. So the package grew instead of shrinking.
- **"Extends the name" needs exceptions,** such as `model.onnx.json`. Listing every harmless ending is the same endless list from the other side. So a short word counts as a
  format, and a long or random ending counts as a leftover unless it is a checksum, a date or a precision. A wrong refusal costs one `--accept`.
- **"Other weights" needs a size.** A value head beside an index with no shards must not excuse it. Other weights must have an eighth of the index's `total_size`, which four bits of
  32 have, or a quarter if they lie in a subfolder, where encoders do.
- **Settings with no weights.** `from_pretrained` fetches `config.json` first, so one that stops leaves only that, which is now refused. With a tokenizer beside it, the folder is
  file for file what `AutoTokenizer` fetches, and passes. Likewise a package of AOTInductor's that stopped before its first weight has the members of a sound one. No reader can tell these apart.
- **Settings that are not valid JSON** made a reader answer "not mine", and so hid a missing rank. Variants of `config.json` with a comment or a trailing comma showed it. They are now a finding.

## How it was tried

Folders were made by transformers, diffusers, PEFT, `torch.distributed.checkpoint` with both of its writers, and Orbax, and then had files removed. Orbax, rclone and rsync were killed in mid-write.
All 15 whole folders passed and all 16 broken ones were refused. A killed `rsync --inplace` over an older checkpoint passed, since it leaves no trace.
vLLM and TensorRT-LLM were not run; their readers follow descriptions of their files.

## A second trial

Another 153 small folders were written after popular repositories and after other programs' leftovers. Those that were judged wrongly led to these changes.

| Folder | Was | Change |
|---|---|---|
| `config.json` empty, an error page, or cut short after an inner `}`; `tokenizer.json` cut short | Saved | The JSON parser says whether a text is cut short, in place of a pattern |
| An adapter with no weights, beside `runs/`, a `.tiktoken` file or an earlier checkpoint | Saved | Only weights in its own folder count |
| A pipeline with no weights but an example LoRA, as SDXL has | Saved | An adapter stands in for no model |
| 3 of vLLM's 4 ranks, or 7 of 8 | Saved | The ranks must divide the attention heads. 1 of 2 still passes |
| An engine of zeros; a gap in Tensorizer's ranks | Saved | Both now count as weights |
| `Sparse-Llama-2of4.gguf`; `model.safetensors.checksum` | Refused | Accepted |

Four more passed for want of a reader, and got one: sentence-transformers without a module's folder, OpenVINO without its `.bin`, TensorFlow with only one of its
index and its data, and MLC without its last shard. Those readers were tried on made-up files only. A mix of two checkpoints beside a temporary file that does not carry
the weights' name still passes, and `--check` covers it.
A companion with a long and unknown ending, such as `.preview`, and weights in `split_1`, `split_2` and `split_4` still need `--accept`.

## Cost

On four cores of a busy host, inspection takes as long with the readers as it did before: 0.3 s for 163 shards with an index of 91,000 tensors, and 1.3 s for 5,000 small files.
Most of the latter was handing each read to a thread. Reading the heads in batches alone brought it to 0.65 s.

A whole publish misses its target of 1.3 times the slowest stage on four cores, also when nothing else runs on them. Four files of 512 MiB took 1.9 times the upload alone (1.66 to 2.46) on ext4.
The publisher uses 3.0 s of processor time for them and the stand-in origin about 2 s, so four cores need 1.25 s where the upload alone takes 1.0 s. The cores also idle for a quarter of the time.
Reusing the buffers saved 5% of the publisher's time on the processor, and deeper queues nothing; neither shortened the publish, so neither was kept.
On a tmpfs each file is read again to see that it has not changed, which adds 0.4 s and gave 2.5 times (2.24 to 3.00). The figure of 1.28 on 16 cores was taken before that second read existed.
