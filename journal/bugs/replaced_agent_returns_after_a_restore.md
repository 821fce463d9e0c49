# After a restore, a host that had been replaced took its name back

**Found by** a model that read the code, and reproduced by another with real agents in namespaces.

**How it showed.** A host was cut off and declared dead, and its image took the name and ran a server. After a restore the first host came back. It got the name, and the start became `failed` while its server still answered.

**Cause.** Any agent that had run under an earlier generation skipped the check for clones, since the backup may name an older process.

**Fix.** A machine's record notes the generation beside the incarnation. An agent whose pair is the lower was replaced, and is refused.

**Test.** The last two in `tests/unit/policy/scheduler/test_several_clones.py`.

**Cost.** A new optional field. A record that a leader of 0.5.0 wrote lacks it, and is unguarded until its agent restarts.

**Tried and dropped.** Comparing incarnations alone. An agent that enrolled in a new cluster before the restore has a lower one than the backup's.

**Scripts.** `replaced_agent_returns_after_a_restore`
