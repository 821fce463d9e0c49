# Attachments within all limits left a machine without orders

**Found by.** An independent test of large catalogs, by a model.

**How it showed.** About 170 servers on one machine each got 1,000 attachments. Its orders passed 64 MiB, which ended the proxy that other machines shared.

**Cause.** No limit counted a machine's attachments, and the line to the proxy carried each message in one frame.

**Fix.** A machine takes 20,000 attachments, which fit in a message beside its starts. The line carries messages in pieces, so one that is too large ends only its own connection. Reports that are passed between controllers count attachments too.

**Test.** `test_a_machine_takes_no_more_attachments_than_its_orders_can_carry`, `test_so_does_an_answer_that_is_too_large` and `test_the_reports_of_crowded_machines_are_introduced_in_messages_that_fit`.

**Cost.** A machine that an earlier release has given too many stays without orders until its starts have ended, as with `declare-dead`.
