"""The commands that change which sites the catalog knows."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.sites.membership import believed, news_in, own_site
from weightline.records import commands
from weightline.records.levels import LEVEL, require_format


def apply(cache: SchedulerCache, command: commands.AboutMembership) -> None:
    require_format(cache.format, LEVEL, "sites")
    known, heard = cache.state.sites, list(command.sites)
    if command.told_by:
        heard = believed(known, *command.told_by, heard)
    elif not known and (own := own_site({site.name: site for site in heard})):
        cache.write(own)
    for site in news_in(known, heard):
        cache.write(site)
