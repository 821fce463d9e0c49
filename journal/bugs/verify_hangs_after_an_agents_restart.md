# `verify` hung if its agent came back to the same controller

**Found by** the agent's developer, who looked for the cause of one `verify` that had hung for 300 s. Whether this was that cause is not known.

**How it showed.** On a cluster with one controller, an agent was restarted while `verify` read. The command had not returned after 45 s, and would have waited for four hours. With the fix the same run returns.

**Cause.** A question was asked again only if the agent had moved to another controller. It was lost with the agent's process, or with any connection that was back before the machine counted as silent. A holder's vouching and `logs` take the same way.

**Fix.** The controller that asks repeats the question, after 1 s and then at most 30 s apart. The agent's controller passes a repetition on only if the agent has connected anew.

**Test.** `test_a_question_reaches_an_agent_that_comes_back_to_the_same_controller` in `tests/unit/controller/test_questions.py`.

**Cost.** A controller of 0.5.0 passes on every repetition, so its agent may read its copies once more after the answer.
