"""Several clusters as one fleet. A site is a whole cluster, and there is no consensus between sites."""

from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.summaries import Topic

__all__ = ["Call", "Sites", "Topic"]
