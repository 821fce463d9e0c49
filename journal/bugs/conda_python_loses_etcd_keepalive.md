# On conda's Python the keepalive thread died

**Found by** a model that ran the system as an ordinary user.

**How it showed.** A controller returned 24 s after a cut of 30 s.

**Cause.** That build has no `os.pidfd_open`.

**Fix.** The call is made by its number, like `pidfd_getfd` beside it.

**Test.** `test_the_keepalive_is_set_on_a_python_without_pidfd_open` in `tests/contract/catalog/test_programs.py`.

**Cost.** None.

**Scripts.** `conda_python_loses_etcd_keepalive`
