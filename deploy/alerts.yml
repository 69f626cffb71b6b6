# Example Prometheus alerts, one group for total outages and one for each promise. Scrape /metrics on every controller, with one job for each
# cluster. alerts_test.yml tests them: promtool test rules deploy/alerts_test.yml
groups:
  # When nothing is served, load balancers and clients may stop sending, so most of these need no traffic to fire.
  - name: outages
    rules:
      - alert: LarkspurNoDispatcher
        expr: max by (job) (larkspur_dispatcher_reporting) == 0 or max by (job) (larkspur_dispatchers_accepting) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No dispatcher reports to the leader, or none reaches a majority of registrars. Queries that name an ID all fail.
      - alert: LarkspurNoMachines
        expr: |
          (
            max by (job) (larkspur_rated_qps) == 0
            or sum by (job) (larkspur_machines{state="serving"}) == 0
            or max by (job) (larkspur_saved_version) == 0
            or on (job) (
              max by (job, model) (larkspur_model_rated_qps) == 0 and max by (job, model) (larkspur_model_version_weight_ratio) > 0
            )
          ) unless on (job) max by (job) (larkspur_budget_dollars) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ or $labels.model "The pool" }} serves nothing, though there is a budget. See 'larkspur status' and the leader's log.
      - alert: LarkspurNothingAnswered
        expr: |
          sum by (job) (rate(larkspur_queries_total{outcome=~"in_time|short"}[1m])) == 0
          and sum by (job) (rate(larkspur_queries_total{outcome!~"duplicate|invalid"}[1m])) > 0
          or on (job)
          sum by (job, model) (rate(larkspur_model_queries_total{outcome=~"in_time|short"}[1m])) == 0
          and sum by (job, model) (rate(larkspur_model_queries_total{outcome!="rejected"}[1m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Queries arrive{{ with $labels.model }} for {{ . }}{{ end }}, and none is answered in time."
      - alert: LarkspurMostQueriesInvalid
        expr: sum by (job) (rate(larkspur_queries_total{outcome="invalid"}[1m])) / sum by (job) (rate(larkspur_queries_total[1m])) > 0.5
        for: 2m
        labels: {severity: ticket} # one stray caller of an idle cluster is enough
        annotations:
          summary: Most queries are invalid. Check the callers' token, and the model and features that they send.

  - name: one-response
    rules:
      - alert: LarkspurCannotClaimIDs
        expr: sum by (job) (rate(larkspur_queries_total{outcome="unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Queries are turned away as unavailable. Check that a majority of registrars is reachable, and that no gateway is full.
      - alert: LarkspurRegistrarsAwaitYourWord
        expr: max by (job) (larkspur_members_await_operator) == 1
        labels: {severity: page}
        annotations:
          summary: >-
            Registrars wait for your word that some nodes have stopped for good, and queries that name an ID may all fail until then.
            See which with 'larkspur members', and make sure that they aren't merely cut off or paused. Then run the command that it
            names: 'larkspur members forget' for replaced or restarted registrars, or 'larkspur members release-ids' after a loss of power.
      - alert: LarkspurKeptIDsAddUp
        # From 1/32 of the memory on, new IDs may be refused. This is half of that.
        expr: max by (job) (larkspur_registrar_kept_ratio) > 1 / 64
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The IDs of silent gateways and proxies are filling the registrars' memory, and new IDs will be refused if that goes on. Make
            sure that those have stopped for good, and aren't merely paused, and run 'larkspur members release-ids'.
      - alert: LarkspurRestoreUnconfirmed
        expr: max by (job) (larkspur_restore_unconfirmed) == 1
        labels: {severity: page}
        annotations:
          summary: >-
            After a restore, or a restart of most controllers, nothing is rented and no earlier token is accepted until the registrars
            confirm the state. Start them on their old folders, or check the budget and the tenants, and run 'larkspur confirm-restore'.
      - alert: LarkspurLimitsUnwitnessed
        expr: max by (job) (larkspur_limits_unwitnessed) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            Most registrars have yet to sync a cut, a revocation or a raised price, so it could be lost with the controllers' disks.
            Start those that 'larkspur status' names, or mend their disks. Until then, keep a new 'larkspur backup'.
      - alert: LarkspurOtherConfiguration
        expr: max by (job) (larkspur_other_configs) > 0
        labels: {severity: page}
        annotations:
          summary: >-
            Some machines have a configuration that isn't known to be their version's own, so they give no answer in its name. See which
            with 'larkspur status'. Put the old one back, or if the new one gives the right scores, run 'larkspur accept-config'.
      - alert: LarkspurRegistrarStalled
        expr: |
          min by (job, registrar, addr) (larkspur_registrar_answering_ratio) < 1
          or max by (job, registrar, addr) (larkspur_registrar_slowest_answer_seconds) >= 0.05
        for: 45s # longer than one stall stays in the metric
        labels: {severity: ticket}
        annotations:
          summary: >-
            {{ $labels.registrar }} at {{ $labels.addr }} is down, or keeps stalling. Queries that name an ID need a majority of
            the registrars, so don't restart another until it is well.
      - alert: LarkspurDispatcherSilent
        expr: max by (job, dispatcher) (larkspur_dispatcher_reporting) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The leader doesn't hear from {{ $labels.dispatcher }}. Restart it, or remove it from the roster."

  # Each version of each model is judged by its own rating. The whole cluster is judged too: it
  # has no models until its first rollout, and its dispatchers can limit them all.
  - name: in-time
    rules:
      - record: job:offered_qps:rate1m
        expr: sum by (job) (rate(larkspur_offered_queries_total[1m]))
      - record: job:offered_qps:above_rating
        expr: job:offered_qps:rate1m > max by (job) (larkspur_rated_qps)
      - record: job_model_version:offered_qps:above_rating
        expr: |
          sum by (job, model, version) (rate(larkspur_model_queries_total[1m]))
            > max by (job, model, version) (larkspur_model_version_rated_qps)
      - alert: LarkspurLateAtRatedLoad
        expr: |
          (
            sum by (job, model, version) (rate(larkspur_model_queries_total{outcome="in_time"}[1m]))
              / sum by (job, model, version) (rate(larkspur_model_queries_total{outcome!="rejected"}[1m])) < 0.99
            # One miss takes a small model's minute under 99%, so a few misses count only if its half hour is under too.
            and (
              sum by (job, model, version) (increase(larkspur_model_queries_total{outcome!~"in_time|rejected"}[1m])) >= 10
              or sum by (job, model, version) (rate(larkspur_model_queries_total{outcome="in_time"}[30m]))
                / sum by (job, model, version) (rate(larkspur_model_queries_total{outcome!="rejected"}[30m])) < 0.99
            )
            unless on (job) (job:offered_qps:above_rating unless on (job) larkspur_model_version_rated_qps)
            unless job_model_version:offered_qps:above_rating
            unless on (job) (job:offered_qps:above_rating and on (job) larkspur_dispatchers_limit_rating == 1)
            unless on (job) (job:offered_qps:above_rating and on (job) larkspur_registrars_limit_rating == 1)
          ) or on (job) (
            sum by (job) (rate(larkspur_queries_total{outcome="in_time"}[1m]))
              / sum by (job) (rate(larkspur_queries_total{outcome!~"duplicate|invalid"}[1m])) < 0.99
            and job:offered_qps:rate1m <= max by (job) (larkspur_rated_qps)
            unless on (job) job_model_version:offered_qps:above_rating
          )
        for: 1m # longer than one excused window stays in the rate
        labels: {severity: page}
        annotations:
          summary: >-
            Only {{ $value | humanizePercentage }} of queries{{ with $labels.model }} for {{ . }}/{{ $labels.version }}{{ end }}
            are in time, though the load is within the rating.
      - alert: LarkspurWorkerUnwell
        # Without its state, so that one which goes from slow to ejected and back stays one alert.
        expr: max by (job, worker) (larkspur_worker_troubled{state!="gone"} or larkspur_worker_lost)
        for: 45s # a passing stall raises nothing
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.worker }} is slow, silent, ejected or lost. 'larkspur workers --troubled' says why."
      - alert: LarkspurLoadAboveRating
        expr: job_model_version:offered_qps:above_rating or on (job) job:offered_qps:above_rating
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The load{{ with $labels.model }} of {{ . }}/{{ $labels.version }}{{ end }} is above the rating, and the excess is refused.
            Raise the demand or the budget.
      - alert: LarkspurModelFailsToLoad
        # A failure is cleared for each further try.
        expr: max by (job, model, version) (max_over_time(larkspur_model_version_failed_copies[5m]))
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.model }}/{{ $labels.version }} has failed on a shared machine. 'larkspur models' says where and why."
      - alert: LarkspurModelInTooFewZones
        expr: |
          max by (job, model) (larkspur_model_version_zones and larkspur_model_version_weight_ratio > 0)
            < max by (job, model) (larkspur_model_min_zones)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.model }} serves from fewer zones than its min_zones. Check the pool's zones and memory in 'larkspur status'."

  - name: saved-configurations
    rules:
      - alert: LarkspurNoLeader
        # A cluster whose controllers are all down has no series, so it is known by those that it had: for a week while
        # its targets are still scraped, and for an hour once they have vanished.
        expr: |
          (
            group by (job) (last_over_time(larkspur_controller_leading[1h]))
            or (group by (job) (up) and group by (job) (last_over_time(larkspur_controller_leading[7d])))
          ) unless max by (job) (larkspur_controller_leading) == 1
          or absent(larkspur_controller_leading)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            No controller leads, so nothing is saved or rented. Dispatchers keep serving on what they have. A registrar that restarts
            or is replaced meanwhile may not vote until one leads.
      - alert: LarkspurControllerMissing
        expr: larkspur_controller_recovering == 1 or (up == 0 and on (job) larkspur_controller_term)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} is down or takes no part. Its log and /healthz say what it waits for, or that saved versions
            were lost. Don't restart another controller until it is back.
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
          summary: "Spend is ${{ $value }} an hour, which is over the budget. Check that the leader reaches the cloud, and whether a cut is pending."
      - alert: LarkspurBilledOutsidePool
        expr: larkspur_ledger_dollars > larkspur_committed_dollars
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The cloud bills for machines that aren't in the saved pool, and they aren't being released.

  - name: prediction-log
    rules:
      - alert: LarkspurPredictionLogDropsRows
        expr: sum by (job, outcome) (increase(larkspur_prediction_log_rows_total{outcome!="written"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: >-
            The prediction log has dropped rows as {{ $labels.outcome }}. No query is harmed. With no_memory a disk is too slow for the
            share that is logged. With failed it is full or broken, and that dispatcher's log says which.

  - name: credentials
    rules:
      - alert: LarkspurCertificateExpiring
        # A tenth of the certificate's life, and 30 days at most. cert-manager renews when a third is left.
        expr: larkspur_certificate_expiry_timestamp_seconds - time() < clamp_max(larkspur_certificate_life_seconds / 10, 30 * 86400)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: >-
            A certificate in the chain of {{ $labels.instance }} is about to expire, and then no peer can connect to it.
            Renew it. The node loads the new files by itself.
