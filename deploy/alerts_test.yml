rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="j",instance="a"}', values: 1+0x10}
      - {series: 'larkspur_controller_term{job="j",instance="a"}', values: 2+0x10}
      - {series: 'larkspur_controller_leading{job="j",instance="a"}', values: 1+0x10}
      - {series: 'larkspur_controller_leading{job="j",instance="b"}', values: 0+0x10}
      - {series: 'larkspur_saved_version{job="j",instance="a"}', values: 1+1x10}
      - {series: 'larkspur_dispatcher_version{job="j",instance="a",dispatcher="d"}', values: 0+1x10}
      - {series: 'larkspur_rated_qps{job="j",instance="a"}', values: 100+0x10}
      - {series: 'larkspur_offered_queries_total{job="j",instance="a"}', values: 0+3000x10}
      - {series: 'larkspur_queries_total{job="j",instance="a",outcome="in_time"}', values: 0+2990x10}
      - {series: 'larkspur_queries_total{job="j",instance="a",outcome="late"}', values: 0+10x10}
      - {series: 'larkspur_queries_total{job="j",instance="a",outcome="duplicate"}', values: 0+500x10}
      - {series: 'larkspur_dispatchers_accepting{job="j",instance="a"}', values: 1+0x10}
      - {series: 'larkspur_machines{job="j",instance="a",type="big",state="serving"}', values: 0+0x10}
      - {series: 'larkspur_machines{job="j",instance="a",type="small",state="serving"}', values: 4+0x10}
      - {series: 'larkspur_registrar_answering_ratio{job="j",instance="a",registrar="r",addr="h:1"}', values: 1+0x10}
      - {series: 'larkspur_registrar_slowest_answer_seconds{job="j",instance="a",registrar="r",addr="h:1"}', values: 0.004+0x10}
      - {series: 'larkspur_worker_troubled{job="j",instance="a",worker="retired",state="gone"}', values: 1+0x10}
      - {series: 'up{job="another-service",instance="z"}', values: 0+0x10}
      - {series: 'larkspur_budget_dollars{job="j",instance="a"}', values: 6+0x10}
      - {series: 'larkspur_ledger_dollars{job="j",instance="a"}', values: 6+0x10}
      - {series: 'larkspur_committed_dollars{job="j",instance="a"}', values: 6+0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 8m, exp_samples: []}

  - name: each trouble raises its alert
    interval: 15s
    input_series:
      - {series: 'up{job="j",instance="c"}', values: 0+0x40}
      - {series: 'larkspur_controller_term{job="j",instance="a"}', values: 2+0x40}
      - {series: 'larkspur_controller_leading{job="j",instance="a"}', values: 0+0x40}
      - {series: 'larkspur_saved_version{job="j",instance="a"}', values: 5+0x40}
      - {series: 'larkspur_dispatcher_reporting{job="j",instance="a",dispatcher="behind"}', values: 1+0x40}
      - {series: 'larkspur_dispatcher_version{job="j",instance="a",dispatcher="behind"}', values: 4+0x40}
      - {series: 'larkspur_dispatcher_reporting{job="j",instance="a",dispatcher="gone"}', values: 0+0x40}
      - {series: 'larkspur_rated_qps{job="j",instance="a"}', values: 100+0x40}
      - {series: 'larkspur_offered_queries_total{job="j",instance="a"}', values: 0+750x40}
      - {series: 'larkspur_queries_total{job="j",instance="a",outcome="in_time"}', values: 0+700x40}
      - {series: 'larkspur_queries_total{job="j",instance="a",outcome="unavailable"}', values: 0+50x40}
      - {series: 'larkspur_rated_qps{job="flooded",instance="a"}', values: 10+0x40}
      - {series: 'larkspur_offered_queries_total{job="flooded",instance="a"}', values: 0+750x40}
      - {series: 'larkspur_queries_total{job="flooded",instance="a",outcome="in_time"}', values: 0+150x40}
      - {series: 'larkspur_queries_total{job="flooded",instance="a",outcome="overloaded"}', values: 0+600x40}
      - {series: 'larkspur_budget_dollars{job="j",instance="a"}', values: 6+0x40}
      - {series: 'larkspur_ledger_dollars{job="j",instance="a"}', values: 7+0x40}
      - {series: 'larkspur_committed_dollars{job="j",instance="a"}', values: 5+0x40}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="LarkspurCannotClaimIDs",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurDispatcherSilent",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurLateAtRatedLoad",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurLoadAboveRating",job="flooded"}', value: 1}
          - {labels: '{alertname="LarkspurNoLeader",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurControllerMissing",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurDispatcherBehind",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurOverBudget",job="j"}', value: 1}
          - {labels: '{alertname="LarkspurBilledOutsidePool",job="j"}', value: 1}

  - name: every controller of one cluster is down, and another cluster is well
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x500}
      - {series: 'up{job="b"}', values: 1 1 0+0x498}
      - {series: 'larkspur_controller_leading{job="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="LarkspurNoLeader",job="b"}', value: 1}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="LarkspurNoLeader",job="b"}', value: 1}

  - name: a cluster's targets vanish
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_controller_leading{job="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LarkspurNoLeader",job="b"}', value: 1}

  - name: the controllers have halted
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 0+0x80}
      - {series: 'larkspur_controller_recovering{job="a"}', values: 1+0x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="LarkspurNoLeader",job="a"}', value: 1}
          - {labels: '{alertname="LarkspurControllerMissing",job="a"}', value: 1}

  - name: every dispatcher is dead
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_dispatcher_reporting{job="a",dispatcher="d"}', values: 0+0x80}
      - {series: 'larkspur_rated_qps{job="a"}', values: 100+0x80}
      - {series: 'larkspur_queries_total{job="a",outcome="in_time"}', values: 50+0x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LarkspurNoDispatcher",job="a"}', value: 1}

  - name: the registrars are lost, and the load balancer sends nothing
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_dispatcher_reporting{job="a",dispatcher="d"}', values: 1+0x80}
      - {series: 'larkspur_dispatchers_accepting{job="a"}', values: 0+0x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LarkspurNoDispatcher",job="a"}', value: 1}

  - name: a wait for the operator pages at the first scrape that shows it
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x8}
      - {series: 'larkspur_members_await_operator{job="a"}', values: 0 0 1 1 0 0}
      - {series: 'larkspur_restore_unconfirmed{job="a"}', values: 0 0 1 1 0 0}
      - {series: 'larkspur_other_configs{job="a"}', values: 0 0 2 1 0 0}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="LarkspurRegistrarsAwaitYourWord",job="a"}', value: 1}
          - {labels: '{alertname="LarkspurRestoreUnconfirmed",job="a"}', value: 1}
          - {labels: '{alertname="LarkspurOtherConfiguration",job="a"}', value: 1}
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}

  - name: a cut that the registrars lack pages after a minute
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x8}
      - {series: 'larkspur_limits_unwitnessed{job="a"}', values: 1+0x6 0 0}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30s, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 75s
        exp_samples:
          - {labels: '{alertname="LarkspurLimitsUnwitnessed",job="a"}', value: 1}

  - name: kept IDs add up, and are released
    interval: 1m
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x12}
      - {series: 'larkspur_registrar_kept_ratio{job="a",registrar="r0"}', values: 0.01 0.02+0x8 0 0 0}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30s, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="LarkspurKeptIDsAddUp",job="a"}', value: 1}
      - {expr: ALERTS, eval_time: 12m, exp_samples: []}

  - name: no machine serves, so all is refused
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_rated_qps{job="a"}', values: 0+0x80}
      - {series: 'larkspur_offered_queries_total{job="a"}', values: 0+750x80}
      - {series: 'larkspur_queries_total{job="a",outcome="in_time"}', values: 50+0x80}
      - {series: 'larkspur_queries_total{job="a",outcome="overloaded"}', values: 0+750x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LarkspurNoMachines",job="a"}', value: 1}
          - {labels: '{alertname="LarkspurNothingAnswered",job="a"}', value: 1}

  - name: no machine serves, though the pool is still rated
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_rated_qps{job="a"}', values: 100+0x80}
      - {series: 'larkspur_machines{job="a",state="serving"}', values: 0+0x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LarkspurNoMachines",job="a"}', value: 1}

  - name: an idle cluster that was given no budget pages no one
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_rated_qps{job="a"}', values: 0+0x80}
      - {series: 'larkspur_budget_dollars{job="a"}', values: 0+0x80}
      - {series: 'larkspur_queries_total{job="a",outcome="in_time"}', values: 50+0x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 15m
        exp_samples: []

  - name: every caller has the wrong token
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="a"}', values: 1+0x80}
      - {series: 'larkspur_queries_total{job="a",outcome="in_time"}', values: 50+0x80}
      - {series: 'larkspur_queries_total{job="a",outcome="invalid"}', values: 0+750x80}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="ticket"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LarkspurMostQueriesInvalid",job="a"}', value: 1}

  - name: a slow model server and a stalled registrar are named within a minute, and a single stall is not
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="j",instance="a"}', values: 1+0x8}
      - {series: 'larkspur_worker_troubled{job="j",instance="a",worker="gpu-7",state="slow"}', values: 1 stale 1 stale 1}
      - {series: 'larkspur_worker_troubled{job="j",instance="a",worker="gpu-7",state="ejected"}', values: _ 1 stale 1 stale}
      - {series: 'larkspur_worker_troubled{job="j",instance="a",worker="gpu-8",state="silent"}', values: _ _ _ 1 1}
      - {series: 'larkspur_worker_lost{job="j",instance="a",worker="gpu-9"}', values: 1+0x8}
      - {series: 'larkspur_registrar_answering_ratio{job="j",instance="a",registrar="frozen",addr="h:1"}', values: 0+0x8}
      - {series: 'larkspur_registrar_slowest_answer_seconds{job="j",instance="a",registrar="stalling",addr="h:2"}', values: 0.2+0x8}
      - {series: 'larkspur_registrar_slowest_answer_seconds{job="j",instance="a",registrar="once",addr="h:3"}', values: 0 0 0.2 0.2 0.2 0}
    promql_expr_test:
      - expr: count by (alertname, worker, registrar) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="LarkspurWorkerUnwell",worker="gpu-7"}', value: 1}
          - {labels: '{alertname="LarkspurWorkerUnwell",worker="gpu-9"}', value: 1}
          - {labels: '{alertname="LarkspurRegistrarStalled",registrar="frozen"}', value: 1}
          - {labels: '{alertname="LarkspurRegistrarStalled",registrar="stalling"}', value: 1}

  - name: each model is judged by its own rating
    interval: 15s
    input_series:
      # The sum is within the rating, and over 99% in time.
      - {series: 'larkspur_controller_leading{job="hidden"}', values: 1+0x40}
      - {series: 'larkspur_rated_qps{job="hidden"}', values: 20160+0x40}
      - {series: 'larkspur_offered_queries_total{job="hidden"}', values: 0+153150x40}
      - {series: 'larkspur_queries_total{job="hidden",outcome="in_time"}', values: 0+152310x40}
      - {series: 'larkspur_queries_total{job="hidden",outcome="overloaded"}', values: 0+840x40}
      - {series: 'larkspur_model_rated_qps{job="hidden",model="ranker"}', values: 20000+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="hidden",model="ranker",version="1"}', values: 20000+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="hidden",model="ranker",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="ranker",version="1",outcome="in_time"}', values: 0+150000x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="ranker",version="1",outcome="rejected"}', values: 0+7500x40}
      - {series: 'larkspur_model_rated_qps{job="hidden",model="ads"}', values: 60+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="hidden",model="ads",version="1"}', values: 60+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="hidden",model="ads",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="ads",version="1",outcome="in_time"}', values: 0+960x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="ads",version="1",outcome="refused"}', values: 0+540x40}
      - {series: 'larkspur_model_rated_qps{job="hidden",model="slow"}', values: 100+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="hidden",model="slow",version="1"}', values: 100+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="hidden",model="slow",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="slow",version="1",outcome="in_time"}', values: 0+1350x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="slow",version="1",outcome="missed"}', values: 0+150x40}
      - {series: 'larkspur_model_rated_qps{job="hidden",model="down"}', values: 0+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="hidden",model="down",version="1"}', values: 0+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="hidden",model="down",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="down",version="1",outcome="in_time"}', values: 0+0x40}
      - {series: 'larkspur_model_queries_total{job="hidden",model="down",version="1",outcome="refused"}', values: 0+150x40}
      # The sum is within the rating, and one model's overload alone takes it under 99%.
      - {series: 'larkspur_controller_leading{job="excused"}', values: 1+0x40}
      - {series: 'larkspur_rated_qps{job="excused"}', values: 1060+0x40}
      - {series: 'larkspur_offered_queries_total{job="excused"}', values: 0+3000x40}
      - {series: 'larkspur_queries_total{job="excused",outcome="in_time"}', values: 0+2460x40}
      - {series: 'larkspur_queries_total{job="excused",outcome="overloaded"}', values: 0+540x40}
      - {series: 'larkspur_model_rated_qps{job="excused",model="ranker"}', values: 1000+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="excused",model="ranker",version="1"}', values: 1000+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="excused",model="ranker",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="excused",model="ranker",version="1",outcome="in_time"}', values: 0+1500x40}
      - {series: 'larkspur_model_queries_total{job="excused",model="ranker",version="1",outcome="refused"}', values: 0+0x40}
      - {series: 'larkspur_model_rated_qps{job="excused",model="ads"}', values: 60+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="excused",model="ads",version="1"}', values: 60+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="excused",model="ads",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="excused",model="ads",version="1",outcome="in_time"}', values: 0+960x40}
      - {series: 'larkspur_model_queries_total{job="excused",model="ads",version="1",outcome="refused"}', values: 0+540x40}
      # The machines have room, and the dispatchers have none.
      - {series: 'larkspur_controller_leading{job="narrow"}', values: 1+0x40}
      - {series: 'larkspur_rated_qps{job="narrow"}', values: 100+0x40}
      - {series: 'larkspur_offered_queries_total{job="narrow"}', values: 0+2250x40}
      - {series: 'larkspur_queries_total{job="narrow",outcome="in_time"}', values: 0+1500x40}
      - {series: 'larkspur_queries_total{job="narrow",outcome="overloaded"}', values: 0+750x40}
      - {series: 'larkspur_model_rated_qps{job="narrow",model="ranker"}', values: 1000+0x40}
      - {series: 'larkspur_model_version_rated_qps{job="narrow",model="ranker",version="1"}', values: 1000+0x40}
      - {series: 'larkspur_model_version_weight_ratio{job="narrow",model="ranker",version="1"}', values: 1+0x40}
      - {series: 'larkspur_model_queries_total{job="narrow",model="ranker",version="1",outcome="in_time"}', values: 0+1500x40}
      - {series: 'larkspur_model_queries_total{job="narrow",model="ranker",version="1",outcome="refused"}', values: 0+750x40}
      - {series: 'larkspur_dispatchers_limit_rating{job="narrow"}', values: 1+0x40}
    promql_expr_test:
      - expr: count by (alertname, job, model) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="LarkspurLoadAboveRating",job="hidden",model="ads"}', value: 1}
          - {labels: '{alertname="LarkspurLateAtRatedLoad",job="hidden",model="slow"}', value: 1}
          - {labels: '{alertname="LarkspurLoadAboveRating",job="hidden",model="down"}', value: 1}
          - {labels: '{alertname="LarkspurNoMachines",job="hidden",model="down"}', value: 1}
          - {labels: '{alertname="LarkspurNothingAnswered",job="hidden",model="down"}', value: 1}
          - {labels: '{alertname="LarkspurLoadAboveRating",job="excused",model="ads"}', value: 1}
          - {labels: '{alertname="LarkspurLoadAboveRating",job="narrow"}', value: 1}
    alert_rule_test:
      - alertname: LarkspurLateAtRatedLoad
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, job: hidden, model: slow, version: "1"}
            exp_annotations: {summary: "Only 90% of queries for slow/1 are in time, though the load is within the rating."}

  - name: an overload of a cluster that lists no models only raises a ticket
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="open"}', values: 1+0x40}
      - {series: 'larkspur_rated_qps{job="open"}', values: 100+0x40}
      - {series: 'larkspur_offered_queries_total{job="open"}', values: 0+2250x40}
      - {series: 'larkspur_queries_total{job="open",outcome="in_time"}', values: 0+1500x40}
      - {series: 'larkspur_queries_total{job="open",outcome="overloaded"}', values: 0+750x40}
      - {series: 'larkspur_model_queries_total{job="open",model="ranker",outcome="in_time"}', values: 0+1500x40}
      - {series: 'larkspur_model_queries_total{job="open",model="ranker",outcome="refused"}', values: 0+750x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="LarkspurLoadAboveRating"}', value: 1}

  - name: a certificate raises an alert in the last tenth of its life, or its last 30 days
    interval: 15s
    input_series:
      - {series: 'larkspur_controller_leading{job="shop"}', values: 1+0x40}
      - {series: 'larkspur_certificate_expiry_timestamp_seconds{instance="two years, 29 days left"}', values: 2505600+0x40}
      - {series: 'larkspur_certificate_life_seconds{instance="two years, 29 days left"}', values: 63072000+0x40}
      - {series: 'larkspur_certificate_expiry_timestamp_seconds{instance="two years, 31 days left"}', values: 2678400+0x40}
      - {series: 'larkspur_certificate_life_seconds{instance="two years, 31 days left"}', values: 63072000+0x40}
      - {series: 'larkspur_certificate_expiry_timestamp_seconds{instance="a day, 8 hours left"}', values: 28800+0x40}
      - {series: 'larkspur_certificate_life_seconds{instance="a day, 8 hours left"}', values: 86400+0x40}
      - {series: 'larkspur_certificate_expiry_timestamp_seconds{instance="a day, 2 hours left"}', values: 7200+0x40}
      - {series: 'larkspur_certificate_life_seconds{instance="a day, 2 hours left"}', values: 86400+0x40}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LarkspurCertificateExpiring",alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{instance="two years, 29 days left"}', value: 1}
          - {labels: '{instance="a day, 2 hours left"}', value: 1}

  - name: a small model pages for lasting misses, and not for a few
    interval: 15s
    input_series:
      - {series: 'larkspur_model_queries_total{job="j",model="unlucky",version="1",outcome="in_time"}', values: 0+15x120}
      - {series: 'larkspur_model_queries_total{job="j",model="unlucky",version="1",outcome="missed"}', values: 0+0x110 1+1x9}
      - {series: 'larkspur_model_queries_total{job="j",model="poor",version="1",outcome="in_time"}', values: 0+15x120}
      - {series: 'larkspur_model_queries_total{job="j",model="poor",version="1",outcome="missed"}', values: 0+1x120}
    promql_expr_test:
      - expr: count by (model) (ALERTS{alertname="LarkspurLateAtRatedLoad",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{model="poor"}', value: 1}]

  - name: a shared model's failed copies and missing zones are named
    interval: 1m
    input_series:
      - {series: 'larkspur_model_min_zones{job="j",model="narrow"}', values: 2+0x15}
      - {series: 'larkspur_model_version_zones{job="j",model="narrow",version="1"}', values: 1+0x15}
      - {series: 'larkspur_model_version_weight_ratio{job="j",model="narrow",version="1"}', values: 1+0x15}
      - {series: 'larkspur_model_min_zones{job="j",model="broken"}', values: 2+0x15}
      - {series: 'larkspur_model_version_zones{job="j",model="broken",version="1"}', values: 2+0x15}
      - {series: 'larkspur_model_version_weight_ratio{job="j",model="broken",version="1"}', values: 1+0x15}
      - {series: 'larkspur_model_version_failed_copies{job="j",model="broken",version="2"}', values: _x11 1 stale}
    promql_expr_test:
      - expr: count by (alertname, model) (ALERTS{alertname=~"LarkspurModel.*",alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="LarkspurModelFailsToLoad",model="broken"}', value: 1}
          - {labels: '{alertname="LarkspurModelInTooFewZones",model="narrow"}', value: 1}

  - name: a prediction log that drops rows opens a ticket
    interval: 1m
    input_series:
      - {series: 'larkspur_prediction_log_rows_total{job="j",outcome="written"}', values: 0+1000x30}
      - {series: 'larkspur_prediction_log_rows_total{job="j",outcome="no_memory"}', values: 0+0x30}
      - {series: 'larkspur_prediction_log_rows_total{job="j",outcome="failed"}', values: 0+0x5 40+0x24}
    promql_expr_test:
      - expr: count by (outcome) (ALERTS{alertname="LarkspurPredictionLogDropsRows",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{outcome="failed"}', value: 1}]
      - expr: count by (outcome) (ALERTS{alertname="LarkspurPredictionLogDropsRows",alertstate="firing"})
        eval_time: 25m
        exp_samples: []
