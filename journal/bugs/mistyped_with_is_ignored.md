# A mistyped `--with` name rolled a deployment and changed nothing

**Found by.** A model that read public reports.

**How it showed.** `scale --with adaptor=lora:8 --wait` succeeded while every server still loaded the old adapter.

**Cause.** Only missing names were checked, never unused ones.

**Fix.** The leader refuses a start, or a new name in a deployment, if machines have the runtime and none of their definitions
uses the name. `pin`, `checksum`, Pods and `cache` are spared, and so are names that a deployment has already, so that an upgrade
stops no replacement.

**Test.** `tests/unit/policy/scheduler/test_further_versions.py`.

**Cost.** A runtime must reach some machine before a start can give its new name. `--with cache=` on a runtime with no
`{cache_dir}` is still taken, since machines do not report that.

A runtime that takes no further version was [later spared too](unused_with_is_refused.md), with a notice.

**Scripts.** `mistyped_with_is_ignored`.
