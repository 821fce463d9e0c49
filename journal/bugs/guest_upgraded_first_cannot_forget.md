# A guest that was upgraded first failed every `forget`

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `guest_upgraded_first_cannot_forget`.

**How it showed.** With all nodes up, `forget` in the guest exited 1, since the trusted site of 0.7.0 did not know the call `keep_facts`.

**Cause.** A guest acknowledged a lasting fact only once a trusted site had kept it at the origin, which no site of 0.7.0 can do.

**Fix.** If every trusted site answers that it does not know the call, the guest acknowledges from its own disks, as 0.7.0 did. It goes on trying, so the list is kept once one of them is upgraded.

**Test.** The story `a_guest_forgets_before_any_trusted_site_can_keep_its_list` in `tests/support/simulation/fleet_stories.py`.

**Cost.** Until a trusted site is upgraded, a guest that loses every controller's folder loses those facts, as on 0.7.0.
