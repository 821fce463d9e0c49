# Example Prometheus rules. They expect controllers in the job "weightline" (see prometheus.yml).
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
        expr: min(sum by (instance) (weightline_machines{state="silent"}) / sum by (instance) (weightline_machines)) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the machines are not answering."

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
          summary: "Files keep going bad on {{ $labels.instance }}. They were repaired, but the disk may be failing."
