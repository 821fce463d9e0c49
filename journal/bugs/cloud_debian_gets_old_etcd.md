# Debian with a list of mirrors got etcd 3.4

**Found by** a model that ran the system as an ordinary user.

**How it showed.** With `mirror+file:` sources the controller said that the host did not use Debian's packages.

**Cause.** Only the first source whose address ended in `/debian/` was tried.

**Fix.** Each source with a `main` component is tried in turn, and Debian's signature decides.

**Test.** `test_every_source_that_may_be_debians_is_tried` in `tests/contract/catalog/test_programs.py`.

**Cost.** A host with Debian's keyring but other sources asks each of them before it falls back.

**Scripts.** `cloud_debian_gets_old_etcd`
