# Where a version came from, and who signed it

## The problem

A model that tried 0.8.0 as an auditor found neither a version's publisher nor its source. It also published and started a
model whose weights contradicted its own `model.sig`.

## The source and the publisher are in the claim

In the manifest they would have been part of what two publishes must agree on. In the catalog alone, a restore would lose
them. The claim at the origin is written once, and restores and other sites already save a version from it. Its checksum
covers its bytes, so 0.8.0 reads one with further fields, which was tried with that release. They are left out of the
request's hash, so that a retry through a controller of 0.8.0 is still the same request.

No level guards them. A leader of 0.8.0 drops them, which loses a remark and changes no answer, whereas a level would have
refused publishes during an upgrade. The client repeats its call without the field if such a controller refuses it.

## Signatures

| Option | Result |
|---|---|
| Call `model_signing` | It reads only local folders, and brings 19 packages. It is used in the tests, to write every signature |
| Compare the list with the manifest's SHA-256s | It reads no weights, but takes a source's or a publisher's word for each hash. It also fails for BLAKE2, BLAKE3 and shards |
| Hash the bytes as they stream (chosen with a key) | A remote source is read twice. The same pass works out the chunks' digest, which is what machines verify, and that must match too |

With no key, a remote source is read only once, and the upload's hashes are compared before the commit. A local one is read
first, since that costs less than a wasted upload.

## Optimizer state is a remark

The trial proposed a finding. That would have refused publishes that work with 0.8.0, and a version may be meant for
resuming the training.
