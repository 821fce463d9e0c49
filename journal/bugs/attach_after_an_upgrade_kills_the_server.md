# An attachment killed a server whose agent's old installation was gone

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The agent moved to a new installation, and the old one was deleted. At the next attachment the keeper killed its server over a missing module.

**Cause.** The keeper imported the code for private copies and for POSTs when it first needed them.

**Fix.** A keeper whose runtime has hooks imports all of that at the launch, while the server's own process sets itself up.

**Test.** `test_a_keeper_needs_nothing_of_its_installation_once_its_server_runs` makes every later import fail.

**Cost.** Such a keeper has those modules in memory from its launch on. The hooks of the built-in `checksum` still run the old installation's Python, so they are refused once that is gone.
