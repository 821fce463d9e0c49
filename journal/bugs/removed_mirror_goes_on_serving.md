# A mirror that was removed went on serving

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A `weightline origin` on another host still gave weights to forgotten machines and revoked publishers, and gave out purged versions.

**Cause.** It judges tokens by itself, and controllers told only the stores in use. Telling it for ever would have sent each new write token to a host that was given up.

**Fix.** The mirror's record keeps the address and a few bits of the hash of the write token, even if the name is used again. While that token is the current one, the leader closes the store to all machines and passes as soon as it answers. A store that a separate cluster uses stays open, and is told of revocations. Whoever uses a closed store opens it again for good, since one store may have two addresses. An origin that a promotion has replaced is closed only if it is added as a mirror and removed.

**Test.** `tests/system/origin/test_former_mirrors.py` and `tests/unit/controller/test_former_mirrors.py`.
