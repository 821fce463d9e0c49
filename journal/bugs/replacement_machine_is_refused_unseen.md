# A new machine with a dead one's name was refused, and only its own log said so

**Found by** a model that used the system as an autoscaler would. Script: `replacement_machine_is_refused_unseen`.

**Cause.** The refusal is right, since a join token must not take a name over, but nothing recorded it.

**Fix.** The enrolment notes the refusal, at most once a minute, and `status` names it for ten minutes or until the name is free.

**Test.** `test_a_new_machine_that_is_refused_a_dead_ones_name_is_named_while_that_lasts`.

**Not covered.** A machine whose join token has expired is still refused quietly. It has shown no right to raise a notice.
