"""The link and fault options of the commands that run a local cluster."""

import dataclasses

from peermoe.cli import options
from peermoe.testing.cluster.options import ClusterOptions
from peermoe.testing.cluster.schedule import load_faults


@dataclasses.dataclass(frozen=True)
class Conditions:
    emulate_links: options.EmulateLinksOption = False
    link_scale: options.LinkScaleOption = 1
    server_mbps: options.ServerRateOption = 2000
    latency_ms: options.LatencyOption = None
    standbys: options.StandbysOption = 0
    paused_fraction: options.PausedFractionOption = 0
    faults: options.FaultsOption = None

    def configure_cluster(self, cluster_options: ClusterOptions) -> ClusterOptions:
        return dataclasses.replace(
            cluster_options,
            emulate_links=self.emulate_links,
            link_scale=self.link_scale,
            server_mbps=self.server_mbps,
            round_trip_range_ms=options.parse_latency_range(self.latency_ms, self.emulate_links),
            standby_count=self.standbys,
            paused_fraction=self.paused_fraction,
            faults=load_faults(self.faults) if self.faults else (),
        )
