"""The workloads that `weightline workload NAME` generates."""

from dataclasses import replace
from random import Random

from weightline.lab.workloads.busy import GroupsAmidTraffic, PreemptingBurst
from weightline.lab.workloads.cold import ColdBurst
from weightline.lab.workloads.groups import GroupBurst
from weightline.lab.workloads.mixed import MixedTraffic
from weightline.lab.workloads.model import Workload
from weightline.lab.workloads.sites import ReleaseStream, SitesBurst, SitesTraffic
from weightline.records.reasons import Code, WeightlineError

_AT_ONCE = (0.0, 1.0)
_READS = MixedTraffic("", disk_bytes_per_s=5e9, page_cache_bytes_per_s=20e9)
_GROUPS = GroupsAmidTraffic(
    "mixed-65-reads at 90%, of which groups of 1 to 18 machines are a quarter",
    disk_bytes_per_s=_READS.disk_bytes_per_s,
    page_cache_bytes_per_s=_READS.page_cache_bytes_per_s,
    load=0.9,
)
_HUNDRED = SitesBurst(
    "a cold burst in 100 sites, with an origin only twice as fast as one site's link",
    sites=100,
    machines=240,
    model_bytes=16 * 10**6,
    link_bytes_per_s=2e6,
    wan_bytes_per_s=(1e6, 1e6),
)
_LAB = MixedTraffic(
    "mixed traffic for a local cluster: 64 machines, about 4 minutes",
    machines=64,
    machines_per_rack=8,
    disk_bytes=250 * 10**6,
    link_bytes_per_s=12.5e6,
    origin_links=4,
    models=24,
    smallest_bytes=6 * 10**6,
    day_s=60.0,
    days=2.5,
    starts_per_machine_day=2.5,
    burst_sizes=(6, 30),
    burst_spread_s=(8.0, 30.0),
    releases_per_day=1.0,
    history="listed",
    disk_bytes_per_s=12.5e6,
    page_cache_bytes=120 * 10**6,
    page_cache_bytes_per_s=1e9,
)
_VICTIMS = ColdBurst(
    "8 replicas of 32 MB on 24 machines, which must evict different versions",
    machines=24,
    racks=2,
    model_bytes=32 * 10**6,
    link_bytes_per_s=4e6,
    busy_share=8 / 24,
    disk_size=2.5,
    old_versions=20,
    old_sizes=(1 / 17.5, 1.0),
    quiet_floors=4.0,
)
_SOLE = replace(
    _VICTIMS,
    about="16 replicas on 18 machines that each hold a version's only copy, after a quiet spell",
    machines=18,
    busy_share=16 / 18,
    disk_size=1.12,
    sole=1,
    quiet_floors=10.0,
)
_DEEP = replace(
    _SOLE,
    about="16 replicas on 18 machines that each hold the only copies of 25 versions",
    model_bytes=16 * 10**6,
    link_bytes_per_s=2e6,
    disk_size=25.9,
    sole=25,
    quiet_floors=5.0,
)

_PARTS = GroupBurst(
    "6 cold replicas of 16 machines, each of which needs a part of 32 MB, on 104 machines",
    machines=104,
    racks=2,
    model_bytes=32 * 10**6,
    link_bytes_per_s=1.5e6,
    busy_share=96 / 104,
)

RECIPES: dict[str, ColdBurst | MixedTraffic | SitesBurst | SitesTraffic | ReleaseStream] = {
    "standard-burst": ColdBurst("300 replicas of 128 MiB at once, on 330 machines"),
    "bf16-burst": ColdBurst("the standard burst, of BF16 weights", values="bf16"),
    "ramp": ColdBurst("the standard burst, arriving over 120 s", over_s=120.0),
    "stopped-ramp": ColdBurst("the ramp, stopping at 20 replicas", over_s=120.0, stops_at_share=20 / 300),
    "ramp-amid-traffic": ColdBurst(
        "the standard burst over 5 floors, with slow machines and other versions' steady starts",
        over_s=5 * ColdBurst("").floor_s,
        slow_share=0.05,
        steady_per_s=2,
    ),
    "four-steps": ColdBurst(
        "300 replicas in four steps, over 0.6 of a fetch time, on 1,000 machines",
        machines=1_000,
        racks=25,
        busy_share=0.3,
        over_s=13.0,
        steps=4,
    ),
    "slow-machines": ColdBurst("the standard burst with 5% of machines at quarter speed", slow_share=0.05),
    "killed-halfway": ColdBurst("5% of machines and the leader die halfway through", killed_share=0.05),
    "three-bursts": ColdBurst(
        "three bursts of 100 at once, and other versions' steady starts", bursts=3, steady_per_s=2
    ),
    "preempting-burst": PreemptingBurst("the standard burst, onto a fleet that is full of preemptible work"),
    "narrow-racks": ColdBurst("the standard burst with rack uplinks 4 links wide", uplink_links=4),
    "thousand": ColdBurst(
        "1,000 replicas of 50 MB",
        machines=1_000,
        racks=25,
        model_bytes=50 * 10**6,
        link_bytes_per_s=1.25e6,
        busy_share=1.0,
    ),
    "large-model": ColdBurst(
        "16 replicas of 2 GB", machines=18, racks=2, model_bytes=2 * 10**9, link_bytes_per_s=125e6
    ),
    "parts-burst": _PARTS,
    "parts-one-lost": replace(
        _PARTS, about="the same, and then a member's machine is wiped", loses_member=True
    ),
    "largest-model": GroupBurst(
        "6 cold replicas of 1.6 TB on 18 machines each, among 2,000",
        machines=2_000,
        racks=50,
        members=18,
        model_bytes=93 * 10**9,
        common_share=0.047,
        link_bytes_per_s=3e9,
        busy_share=108 / 2_000,
    ),
    "mixed-victims": _VICTIMS,
    "mixed-victims-slow-disks": replace(
        _VICTIMS, about="the same with disks at half the link's rate", disk_over_link=0.5
    ),
    "bursts-in-a-row": replace(
        _VICTIMS,
        about="three bursts of mixed-victims, 1.25 floors apart",
        bursts=3,
        floors_apart=1.25,
        busy_share=1.0,
    ),
    "sole-victims": _SOLE,
    "deep-disks": _DEEP,
    "deep-disks-in-a-row": replace(
        _DEEP, about="three such bursts, 2.5 floors apart", bursts=3, floors_apart=2.5, in_turn=True
    ),
    "deep-disks-large": replace(
        _DEEP, about="the same with a version of 40% of the disk", disk_size=2.5, sole_size=0.09
    ),
    "deep-disks-origin-away": replace(
        _DEEP, about="deep-disks with the origin cut off, and a mirror up", origin_away=True
    ),
    "mixed-lab": _LAB,
    "capped-disks": replace(
        _LAB,
        about="mixed traffic for a local cluster of 16 machines and 40 models, without bursts",
        machines=16,
        models=40,
        skew=0.6,
        days=2.0,
        warm_up_days=0.5,
        starts_per_machine_day=8.0,
        load=0.4,
        burst_share=0.0,
    ),
    "mixed-65": MixedTraffic("2,000 machines, 3 days, GPUs 65% busy, bursts arrive over 30-120 s"),
    "mixed-80": MixedTraffic("the same at 80%", load=0.8),
    "at-once-65": MixedTraffic("mixed-65 with bursts that arrive within 1 s", burst_spread_s=_AT_ONCE),
    "at-once-80": MixedTraffic("the same at 80%", burst_spread_s=_AT_ONCE, load=0.8),
    "mixed-65-reads": replace(_READS, about="mixed-65 with disks at 5 GB/s and the page cache at 20 GB/s"),
    "mixed-80-reads": replace(_READS, about="mixed-80, likewise", load=0.8),
    "at-once-65-reads": replace(_READS, about="at-once-65, likewise", burst_spread_s=_AT_ONCE),
    "at-once-80-reads": replace(_READS, about="at-once-80, likewise", burst_spread_s=_AT_ONCE, load=0.8),
    "flat": MixedTraffic("mixed-65 with all models about equally popular", skew=0.2),
    "steep": MixedTraffic("mixed-65 with a few models taking nearly all starts", skew=1.6),
    "fast-drift": MixedTraffic("mixed-65 where yesterday's popularity says little", drift=3.0),
    "habits": MixedTraffic(
        "mixed-65 where some models burst far more often than their like", burst_habit=1.5
    ),
    "stepped-bursts": MixedTraffic("mixed-65 with bursts that come in steps, 15 s apart", burst_step_s=15.0),
    "quick-bursts": MixedTraffic("mixed-65 with bursts that arrive within 30 s", burst_spread_s=(0.0, 30.0)),
    "no-bursts": MixedTraffic("mixed-65 with single starts only", burst_share=0.0),
    "false-bursts": MixedTraffic(
        "mixed-65 where most bursts stop after a few starts", false_bursts_per_day=1_000
    ),
    "many-releases": MixedTraffic("mixed-65 with 40 releases a day", releases_per_day=40),
    "unused-releases": MixedTraffic(
        "40 releases a day that nobody starts", releases_per_day=40, release_uptake=0
    ),
    "small-disks": MixedTraffic("mixed-65 with disks that hold about three models", disk_bytes=160 * 10**9),
    "no-history": MixedTraffic("mixed-65 with disks that begin full of unused versions", history="unused"),
    "groups-90": _GROUPS,
    "no-groups-90": replace(_GROUPS, about="the same load with no groups", groups_share=0.0),
    "overloaded": MixedTraffic("more starts than the GPUs can hold", load=1.05),
    "sites-burst": SitesBurst("a cold burst in 8 uneven sites, 5 to 340 ms apart, on 40 machines"),
    "sites-bf16": SitesBurst("the same, of BF16 weights", values="bf16"),
    "sites-held": SitesBurst("the same, where every other site holds a copy", twist="held"),
    "sites-origin-away": SitesBurst(
        "the same, with the only copy in the slowest site and the origin away", twist="origin-away"
    ),
    "sites-one-dies": SitesBurst("the same, where the fastest site loses power halfway", twist="one-dies"),
    "sites-cut-off": SitesBurst("two sites start what they hold, and s0 is cut off", twist="cut-off"),
    "sites-one-gateway": SitesBurst(
        "three sites with one gateway each, whose machines' links are the narrowest part",
        sites=3,
        machines=18,
        model_bytes=48 * 10**6,
        link_bytes_per_s=2e6,
        wan_bytes_per_s=(8e6, 8e6),
        busy_share=1.0,
        gateways=1,
    ),
    "hundred-sites": _HUNDRED,
    "hundred-sites-trickle": replace(
        _HUNDRED, about="the same, where the sites ask one by one over half a floor", trickle_floors=0.5
    ),
    "world": SitesBurst(
        "25,000 machines in 100 sites and 70,000 versions; about 2,000 replicas of 140 GB in 20 sites",
        sites=100,
        machines=25_000,
        model_bytes=140 * 10**9,
        link_bytes_per_s=3e9,
        wan_bytes_per_s=(1.25e9, 12.5e9),
        bursting_sites=20,
        replicas_a_machine=0.08,
        old_versions=70_000,
        old_shares=(0.5, 10.0),
        disk_bytes=3_800 * 10**9,
        origin_evidence="look",
    ),
    "release-stream": ReleaseStream(
        "30 releases that each change 1%, to 4 uneven sites with small disks, cuts and other starts"
    ),
    "sites-mixed": SitesTraffic("mixed-lab over 4 uneven sites with tastes of their own", _LAB),
    "anywhere-lab": SitesTraffic(
        "the same with GPUs 90% busy, where every start may run in any site",
        replace(_LAB, load=0.9),
        anywhere=True,
    ),
    "anywhere": SitesTraffic(
        "half a day of mixed traffic on 1,000 machines in 20 sites, 90% busy; a start may run in any site",
        replace(_READS, load=0.9, warm_up_days=0.3, days=0.5, burst_sizes=(5, 100)),
        sites=20,
        machines=1_000,
        anywhere=True,
    ),
}


def generate(
    name: str, seed: int = 0, machines: int | None = None, days: float | None = None, sites: int | None = None
) -> Workload:
    """The same arguments always give the same workload."""
    recipe = RECIPES.get(name)
    if recipe is None:
        raise WeightlineError(
            Code.BAD_REQUEST, f"no workload is named {name!r}; there are {', '.join(RECIPES)}"
        )
    if sites is not None:
        if not isinstance(recipe, SitesBurst | SitesTraffic | ReleaseStream):
            raise WeightlineError(Code.BAD_REQUEST, f"{name} is for one cluster, so it has no --sites")
        recipe = replace(recipe, sites=sites, machines=recipe.machines * sites // recipe.sites)
    if machines is not None:
        recipe = replace(recipe, machines=machines)
    if days is not None:
        if not isinstance(recipe, MixedTraffic):
            raise WeightlineError(Code.BAD_REQUEST, f"{name} has a fixed length, so it has no --days")
        recipe = replace(recipe, days=days)
    return recipe.generate(name, Random(seed))
