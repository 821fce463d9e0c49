# A first run as root left an agent that its unit could not start

**Found by** a model that ran the system as an ordinary user.

**How it showed.** `weightline agent` as root enrolled the machine in the folder of the unit's user, and left a key that only root could read.

**Cause.** The check of the owner looked only at a certificate that existed.

**Fix.** Until there is a certificate, root is refused in a folder that is another user's. An agent that root has already enrolled goes on.

**Test.** `tests/system/install/test_first_enrolment.py`.

**Cost.** Whoever wants a new agent to run as root must give root its folder.

**Scripts.** None; the tests show it.
