# An agent looked at an expected copy without end

**Found by** the seeded simulation of carried checks. Release 0.8.0 has the same code.

**How it showed.** A resident file's change time moved, as by `chmod`, and a read of the copy's other files noticed. While starts were expected on that copy, the agent then ordered one empty inspection after another.

**Cause.** The copy no longer counted as resident, but the read ahead left out every file that was.

**Fix.** It also takes the files that are marked to be read again.

**Test.** `test_an_expected_copy_whose_resident_file_looks_changed_is_checked_and_not_looked_at_for_ever`.
