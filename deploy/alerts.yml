# Example Prometheus alerts, one group for each promise. Scrape /metrics on every controller, with one job for each
# cluster. alerts_test.yml tests them: promtool test rules deploy/alerts_test.yml
groups:
  - name: one-response
    rules:
      - alert: LarkspurCannotClaimIDs
        expr: sum by (job) (rate(larkspur_queries_total{outcome="unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Dispatchers are turning queries away as unavailable. Check that a majority of registrars is reachable.
      - alert: LarkspurDispatcherSilent
        expr: max by (job, dispatcher) (larkspur_dispatcher_reporting) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The leader doesn't hear from {{ $labels.dispatcher }}. Restart it, or remove it from the roster."

  - name: in-time
    rules:
      - record: job:offered_qps:rate1m
        expr: sum by (job) (rate(larkspur_offered_queries_total[1m]))
      - alert: LarkspurLateAtRatedLoad
        expr: |
          sum by (job) (rate(larkspur_queries_total{outcome="in_time"}[1m]))
            / sum by (job) (rate(larkspur_queries_total{outcome!~"duplicate|invalid"}[1m])) < 0.99
          and job:offered_qps:rate1m <= max by (job) (larkspur_rated_qps)
        for: 1m # longer than one excused window stays in the rate
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of queries are in time, though the load is within the rating."
      - alert: LarkspurLoadAboveRating
        expr: job:offered_qps:rate1m > max by (job) (larkspur_rated_qps)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The load is above the rating, and the excess is refused. Raise the demand or the budget.

  - name: saved-configurations
    rules:
      - alert: LarkspurNoLeader
        expr: (sum by (job) (larkspur_controller_leading) == 0) or absent(larkspur_controller_leading)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No controller leads, so nothing is saved or rented. Dispatchers keep serving on what they have.
      - alert: LarkspurControllerMissing
        expr: larkspur_controller_recovering == 1 or (up == 0 and on (job) larkspur_controller_term)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down or recovering. Don't restart another controller until it is back."
      - alert: LarkspurVersionWentBack
        expr: max by (job) (larkspur_dispatcher_version) > max by (job) (larkspur_saved_version)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A dispatcher uses a version that no controller has, so a majority lost their disks. Restore a backup.
      - alert: LarkspurDispatcherBehind
        expr: |
          max by (job, dispatcher) (larkspur_dispatcher_version)
            < on (job) group_left max by (job) (larkspur_saved_version offset 1m)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.dispatcher }} still lacks a version that was saved a minute ago."

  - name: budget
    rules:
      - alert: LarkspurOverBudget
        expr: larkspur_ledger_dollars > larkspur_budget_dollars or larkspur_committed_dollars > larkspur_budget_dollars
        for: 15s # a budget cut may take 10 s to reach the cloud
        labels: {severity: page}
        annotations:
          summary: "Spend is ${{ $value }} an hour, which is over the budget. Check that the leader reaches the cloud."
      - alert: LarkspurBilledOutsidePool
        expr: larkspur_ledger_dollars > larkspur_committed_dollars
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The cloud bills for machines that aren't in the saved pool, and they aren't being released.
