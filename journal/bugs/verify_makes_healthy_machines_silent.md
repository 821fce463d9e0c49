# A `verify` of the whole site made healthy machines silent

- **Found by:** an independent test of a site of 2,000 real agents, by a model.
- **How it showed:** all five controllers used a whole core for 20 to 30 s, agents changed controllers 700 times, and 277 healthy machines were called silent.
- **Cause:** nothing bounded an agent's reports. It sent one for each copy that it began to read, and its heartbeats queued behind them. Every controller then went through all the machine's copies for each report. A question that was repeated while its answer was on the way had the disk read again.
- **Fix:** an agent has at most eight reports that no echo has confirmed, and keeps only its newest state meanwhile. Mere reads are reported once a heartbeat. A controller passes on a large batch less often, the planner looks only at the copies that a report changes, and a repeated question gets the answer that was given. [The design](../what-a-report-costs.md) has the figures.
- **Test:** the scene `more_reports_than_the_controllers_can_handle_make_no_machine_move_or_fall_silent`, in which a server is given up without the bound. `tests/unit/controller/test_progress.py` and `test_questions.py` count the messages.
