# A new lab failed on a port that it had claimed

**Found by** one full run of the tests, on a host that ran other labs too.

**How it showed.** A controller exited with "Address already in use" on a port that its lab had claimed a moment before.

**Cause.** A claim is a bound socket that does not listen, so that the node can bind too. That stops other labs from choosing the port, but not a program that asks for it by number. Which program did is unknown. A stopped lab that came back on its old ports would fit.

**Fix.** A new lab that meets a taken port is discarded, as after any failed start, and made once more on other ports.

**Test.** `tests/system/lab/test_taken_ports.py`.
