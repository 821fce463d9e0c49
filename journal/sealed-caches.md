# Sealed caches

**Problem.** An independent test, by a model, got a bad compile cache to a new server in three ways: a power cut, a killed prestart, and a reload that was rolled back. The record of reloads also stopped a server when its disk was full. Each fault had to be seen and written down by somebody.

Only the last option was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Mark a folder once a server is ready | Engines also compile at their first requests, and a later start may be writing |
| Mark it only while it is idle | Every power cut would lose the caches of all that ran, just when they are needed |
| Delete it whenever a prestart is killed | Starts move often, and most such processes have written nothing |
| **Record the fingerprint of a whole state** | Chosen |

**Choice.** A seal is a hash of each file's name, size and time, written after the files have been synced. It is made when all servers on the folder are ready or have ended in the agent's sight, and never after a reload. So a fault needs no write of its own: if it changed anything, the folder differs from its seal, and a seal that could not be written errs on the safe side.

A folder that ready servers have used throughout an agent's restart is kept although it differs, unless another start has begun on it. The seal's name records that.

**What is trusted.** A server that has been ready is trusted not to tear an entry as it ends. If the next one fails on the folder, that is deleted.
