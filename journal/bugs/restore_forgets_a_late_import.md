# A restored site never imported a version that its adopted deployment served

**Found by** the independent record of clients' calls, by a model, on code that was never released.

**How it showed.** A site imported a version while the origin was down, and was restored from an earlier backup. Its machines brought the deployment back, but that showed `unknown_version` for good and replaced no replica.

**Cause.** A restore reads only the versions that the origin has noted for its cluster, and an import writes that note behind itself. An adoption tries to import, but only once, and no import succeeds while the catalog is recovering.

**Fix.** The leader of a restored site imports whatever its starts, deployments and attachments name and its catalog lacks. It does so every five seconds, since a machine may return late, and before it begins a round of marks, so that no purge passes over that use while the site is away.

**Test.** `a_restore_imports_again_what_an_adopted_deployment_serves` in `tests/support/simulation/absence_stories.py`.

**Cost.** A site that has ever been restored scans its live starts every five seconds. Its next round waits until those versions can be imported.
