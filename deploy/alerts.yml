# Example Prometheus rules. They expect the two jobs of prometheus.yml.
groups:
  - name: weightline
    rules:
      - alert: WeightlineCatalogStopped
        # The scheduler commits several times a second, even when idle.
        expr: max(changes(weightline_catalog_revision[2m])) == 0 or absent(weightline_catalog_revision)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Nothing can be started or stopped. Running servers are not affected.
          action: Run `weightline status`, which names the controllers that the catalog is waiting for.

      - alert: WeightlineControllerDown
        expr: max(weightline_controllers{state!="voting"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A controller is not voting, so the catalog can bear one failure fewer.

      - alert: WeightlineMachinesSilent
        expr: min(sum by (instance) (weightline_machines{state=~"silent|dead"}) / sum by (instance) (weightline_machines)) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the machines are silent or dead."
          action: Run `weightline machines`, and `weightline forget` those that are gone for good.

      - alert: WeightlineStartsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(weightline_start_wait_seconds_bucket[15m]))) > 600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One start in a hundred waits {{ $value | humanizeDuration }} or more."
          action: Run `weightline explain` on a slow one, or open it in the console.

      - alert: WeightlineStartsFailing
        expr: |
          sum(increase(weightline_starts_unserved_total{state="failed"}[10m])) >= 5
            and sum(increase(weightline_starts_unserved_total{state="failed"}[10m]))
              > 0.05 * sum(increase(weightline_start_wait_seconds_count[10m]))
        labels: {severity: page}
        annotations:
          summary: '{{ $value | printf "%.0f" }} starts have failed in ten minutes.'
          action: Run `weightline starts --state failed` for the reasons.

      - alert: WeightlineDeploymentShort
        expr: |
          max by (deployment) (weightline_deployment_replicas{kind="serving"})
            < max by (deployment) (weightline_deployment_replicas{kind="wanted"})
        for: 20m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.deployment }} has had too few serving replicas for 20 minutes."
          action: Run `weightline deployments` for the reason.

      - alert: WeightlineCatalogFilling
        expr: max(weightline_catalog_quota_used_ratio) > 0.6
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The catalog uses {{ $value | humanizePercentage }} of its quota. From 75% it refuses new work."
          action: Retire and purge versions that are no longer needed.

      - alert: WeightlineStartsWaiting
        expr: min(min_over_time(weightline_starts{state="queued"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: The queue of starts has not been empty for 15 minutes.
          action: Run `weightline starts --state queued`, and `weightline explain` on the oldest.

      - alert: WeightlineRollHalted
        expr: max(weightline_deployments_halted) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A deployment's release kept failing or fits no machine, so its roll has halted.
          action: Run `weightline deployments` for the reason.

      - alert: WeightlineFleetFull
        expr: max(weightline_free_gpus / weightline_gpus) < 0.05
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Under 5% of the GPUs are free, so a burst would be refused.

      - alert: WeightlineApiFailing
        expr: |
          sum(rate(weightline_api_requests_total{status=~"5.."}[5m]))
            / sum(rate(weightline_api_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of API calls fail."

      - alert: WeightlineSiteUnreachable
        expr: min(weightline_sites{state="unreachable"}) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} other sites cannot be reached. Each still starts what it holds, but no version can be retired without force."
          action: Run `weightline sites` here and there. If a site is gone for good, run `weightline site remove NAME`.

      - alert: WeightlineNotice
        expr: max(weightline_notices) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "`weightline status` has a notice for an operator."

      - alert: WeightlineDiskDamage
        expr: increase(weightline_agent_damaged_files_total[1d]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "Files keep going bad on {{ $labels.instance }}. Each is repaired once no server uses it, but the disk may be failing."
