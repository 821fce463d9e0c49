# Sets of files that no loader could use were saved

**Found by** a model that reviewed the checks of `publish`.

**How it showed.** A model that was split for `cat` was saved although its last piece was cut short or missing. So were `.distcp` files with no `.metadata`.

**Cause.** Each file was judged alone. A first piece passed if a second existed, and only a `.metadata` that was there was asked what it needs.

**Fix.** The pieces are followed by their counters, and read as the one file that they make. A `.distcp` file needs a `.metadata`, or its rank's `__N.metadata`,
that is taken and not empty. Without one, PyTorch 2.13's `dcp.load` and `dcp_to_torch_save` both fail. Three tests had such files as sound, and now give them a `.metadata`.

**Tried on real tools.** GNU `split` in six styles, with up to 902 pieces, on files from `torch.save` in both formats, `safetensors` and `gguf`: each set was saved
while whole, and refused with 40 bytes cut. That found a mistake in the first version, which ended a series at the piece called `model.pt`.
Eight layouts from `torch.distributed.checkpoint` were saved, among them two ranks with and without collectives. A ninth, `SerializationFormat.SAFETENSORS`
with a value that is no tensor, was and is refused as cut short; `dcp.load` cannot load it either.

**Test.** `tests/publish`.

**Cost.** One more request for a remote file whose suffix ends in `aa`, and a second read of a first piece's header. Pieces in a format that does not show in
its first bytes, such as ONNX, are still taken as they are.

**Scripts.** None.
