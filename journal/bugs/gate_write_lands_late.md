# A write that the gate controller had given up could undo a later one

**Found by.** A model that gave the client's other calls timed keys.

**How it showed.** In a test that held a call back and delivered it later, a withdrawn allowance came back, and a late `forget` removed a node.

**Cause.** The gate controller's calls had keys without a time, and the death that precedes a `forget` had no key at all.

**Fix.** Its writes have timed keys, and it uses up the key of one that it gave up before it makes the next. The steps and refusals of a node's `forget` are tied to the call's key.

**Test.** `tests/system/kubernetes/test_gate_writes.py`, with real controllers.

**Cost.** One more call after each that was given up. The last call of a gate controller that dies can still land within its 9 s. Its successor corrects allowances and Nodes within a second.

**Scripts.** None.
