# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover that mends itself wakes nobody
    interval: 15s
    input_series:
      - { series: 'up{job="stratus",instance="a"}', values: 1x8 0 0 1x40 }
      - { series: 'stratus_has_majority{job="stratus",instance="b"}', values: 1x8 0 1x40 }
      - { series: 'stratus_nodes_configured{job="stratus",instance="b"}', values: 3x50 }
      - { series: 'stratus_nodes_in_service{job="stratus",instance="b"}', values: 3x8 2 2 2 3x40 }
      - { series: 'stratus_degraded{job="stratus",instance="b"}', values: 0x8 1 1 1 0x40 }
      - { series: 'stratus_failures_tolerated{job="stratus",instance="b"}', values: 1x8 0 0 0 1x40 }
      - { series: 'stratus_sessions_short_of_copies{job="stratus",instance="b"}', values: 0x8 9 9 9 0x40 }
      - { series: 'stratus_peer_lag_seconds{job="stratus",instance="b",peer="p"}', values: 0x8 31 0x40 }
      - { series: 'stratus_sessions_ended_total{job="stratus",instance="a"}', values: 90x8 _ _ 0x10 1x30 }
      - { series: 'stratus_peer_up{job="stratus",instance="a",peer="p"}', values: 1x8 stale }
      - { series: 'stratus_peer_up{job="stratus",instance="b",peer="p"}', values: _x9 0 0 1x40 }
      - { series: 'stratus_peer_flaps_total{job="stratus",instance="a",peer="p"}', values: 7x8 stale }
      - { series: 'stratus_peer_flaps_total{job="stratus",instance="b",peer="p"}', values: _x9 8x42 }
      - { series: 'stratus_peer_up{job="stratus",instance="b",peer="off"}', values: 0x50 }
      - { series: 'stratus_peer_state{job="stratus",instance="b",peer="off",state="disabled"}', values: 1x50 }
      - { series: 'stratus_peer_family_not_agreed{job="stratus",instance="b",peer="p",family="ipv6",offered_by="us"}', values: 1x50 }
      - { series: 'stratus_unsendable_routes_total{job="stratus",instance="b"}', values: 7x50 }
      - { series: 'stratus_commit_duration_seconds_bucket{job="stratus",le="0.1"}', values: 0+999x50 }
      - { series: 'stratus_commit_duration_seconds_bucket{job="stratus",le="+Inf"}', values: 0+1000x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="0.1"}', values: 0+95x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="5"}', values: 0+95x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="+Inf"}', values: 0+100x50 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[12m])
        eval_time: 12m
        exp_samples: []

  - name: each lasting trouble fires its alert
    interval: 15s
    input_series:
      - { series: 'up{job="stratus",instance="a"}', values: 0x50 }
      - { series: 'stratus_has_majority{job="stratus",instance="c"}', values: 0x50 }
      - { series: 'stratus_nodes_configured{job="stratus",instance="b"}', values: 5x50 }
      - { series: 'stratus_nodes_in_service{job="stratus",instance="b"}', values: 3x50 }
      - { series: 'stratus_way_broken_seconds{job="stratus",instance="b",from="a",ip="4",via="segment"}', values: 0+15x50 }
      - { series: 'stratus_detoured_sessions{job="stratus",instance="b"}', values: 1x50 }
      - { series: 'stratus_config_unsaved{job="stratus",instance="b"}', values: 1x50 }
      - { series: 'stratus_nodes_limited{job="stratus",instance="b"}', values: 1x50 }
      - { series: 'stratus_degraded{job="stratus",instance="b"}', values: 1x50 }
      - { series: 'stratus_failures_tolerated{job="stratus",instance="b"}', values: 0x50 }
      - { series: 'stratus_sessions_short_of_copies{job="stratus",instance="b"}', values: 9x50 }
      - { series: 'stratus_peer_lag_seconds{job="stratus",instance="b",peer="p"}', values: 0+15x50 }
      - { series: 'stratus_sessions_ended_total{job="stratus",instance="b"}', values: 0+1x50 }
      - { series: 'stratus_unsendable_routes_total{job="stratus",instance="b"}', values: 0x30 1x20 }
      - { series: 'stratus_peer_up{job="stratus",instance="a",peer="q"}', values: 0x35 stale }
      - { series: 'stratus_peer_up{job="stratus",instance="b",peer="q"}', values: _x38 0x12 }
      - { series: 'stratus_peer_flaps_total{job="stratus",instance="a",peer="p"}', values: 5x20 7x10 stale }
      - { series: 'stratus_peer_flaps_total{job="stratus",instance="b",peer="p"}', values: _x33 8x17 }
      - { series: 'stratus_peer_family_not_agreed{job="stratus",instance="b",peer="p",family="evpn",offered_by="peer"}', values: 1x50 }
      - { series: 'stratus_contained_bugs_total{job="stratus",instance="b"}', values: 0x30 1x20 }
      - { series: 'stratus_bmp_up{job="stratus",instance="b",collector="c"}', values: 0x50 }
      - { series: 'stratus_bmp_lag_seconds{job="stratus",instance="b",collector="d"}', values: 301x50 }
      - { series: 'stratus_quarantined_peers{job="stratus",instance="b"}', values: 1x50 }
      - { series: 'stratus_rpki_cache_failed{job="stratus",instance="b",cache="c"}', values: 1x50 }
      - { series: 'stratus_rpki_current{job="stratus",instance="b"}', values: 0x50 }
      - { series: 'stratus_rpki_roas{job="stratus",instance="b"}', values: 100x10 50x40 }
      - { series: 'stratus_igp_current{job="stratus",instance="b"}', values: 0x50 }
      - { series: 'stratus_commit_duration_seconds_bucket{job="stratus",le="0.2"}', values: 0+90x50 }
      - { series: 'stratus_commit_duration_seconds_bucket{job="stratus",le="0.5"}', values: 0+100x50 }
      - { series: 'stratus_commit_duration_seconds_bucket{job="stratus",le="+Inf"}', values: 0+100x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="1"}', values: 0+80x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="5"}', values: 0+100x50 }
      - { series: 'stratus_propagation_seconds_bucket{job="stratus",le="+Inf"}', values: 0+100x50 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="StratusNoMajority"}', value: 1 }
          - { labels: '{alertname="StratusDegraded"}', value: 1 }
          - { labels: '{alertname="StratusCannotSave"}', value: 1 }
          - { labels: '{alertname="StratusNodeUnreachable"}', value: 1 }
          - { labels: '{alertname="StratusNodeOutOfService"}', value: 1 }
          - { labels: '{alertname="StratusNodeCutOffFromPeers"}', value: 1 }
          - { labels: '{alertname="StratusWayBroken"}', value: 1 }
          - { labels: '{alertname="StratusSessionsDetoured"}', value: 1 }
          - { labels: '{alertname="StratusSessionsShortOfCopies"}', value: 1 }
          - { labels: '{alertname="StratusSlowPeer"}', value: 1 }
          - { labels: '{alertname="StratusSessionsEnding"}', value: 1 }
          - { labels: '{alertname="StratusPeerDown"}', value: 1 }
          - { labels: '{alertname="StratusPeerFlapping"}', value: 1 }
          - { labels: '{alertname="StratusFamilyNotAgreed"}', value: 1 }
          - { labels: '{alertname="StratusSlowLog"}', value: 1 }
          - { labels: '{alertname="StratusSlowPropagation"}', value: 1 }
          - { labels: '{alertname="StratusBugContained"}', value: 1 }
          - { labels: '{alertname="StratusCollectorDown"}', value: 1 }
          - { labels: '{alertname="StratusCollectorBehind"}', value: 1 }
          - { labels: '{alertname="StratusQuarantine"}', value: 1 }
          - { labels: '{alertname="StratusRpkiCacheFailed"}', value: 1 }
          - { labels: '{alertname="StratusRpkiStale"}', value: 1 }
          - { labels: '{alertname="StratusRoasVanished"}', value: 1 }
          - { labels: '{alertname="StratusIgpStale"}', value: 1 }
          - { labels: '{alertname="StratusUnsendableRoutes"}', value: 1 }
