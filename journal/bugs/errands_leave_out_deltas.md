# A silent machine was forgotten with the last way to rebuild a version

**Found by** a model that compared the [errands](../errands.md) with the check of every version that they replaced.

**How it showed.** `forget` of a silent machine passed in three cases in which it may have had all that was left of a version.

**Cause.**
- An agent lists what its deltas could rebuild only once it hears that the origin has lost that, and a silent one hears nothing. Errands left deltas out.
- An agent that had gone back to 0.8.0 got no errands, while the inventory of its earlier process still said that they were on record.
- A machine that dropped off the list with an empty inventory lost its errands and latent versions, and nothing noted that. Release 0.8.0 had this gap too.

**Fix.** A delta counts for the version that it rebuilds. The second machine may have fetched anything, and the third must come back or be declared dead.

**Test.** `test_a_silent_machine_answers_for_what_its_deltas_could_rebuild` and the two after it.

**Cost.** To forget a silent machine, each version for which it has a delta is checked too.
