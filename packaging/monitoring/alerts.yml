# Prometheus alerting rules, for a scrape job named `stratus`.
groups:
  - name: stratus
    rules:
      - alert: StratusNoMajority
        expr: stratus_has_majority == 0
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority of the nodes, and sends peers nothing"
          runbook: docs/runbook.md#no-majority
      - alert: StratusDegraded
        expr: min by (job) (stratus_failures_tolerated) and on (job) max by (job) (stratus_degraded) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The cluster is degraded. Further failures that it can take: {{ $value }}"
          runbook: docs/runbook.md#degraded
      - alert: StratusCannotSave
        expr: stratus_config_unsaved == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot save the configuration"
          runbook: docs/runbook.md#degraded
      - alert: StratusNodeUnreachable
        expr: up{job="stratus"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/runbook.md#a-node-is-out
      - alert: StratusNodeOutOfService
        expr: max by (job) (stratus_nodes_configured - stratus_nodes_in_service) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Nodes out of service: {{ $value }}"
          runbook: docs/runbook.md#a-node-is-out
      - alert: StratusNodeCutOffFromPeers
        expr: max by (job) (stratus_nodes_limited) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Nodes that cannot reach the peers: {{ $value }}"
          runbook: docs/runbook.md#a-node-cannot-reach-the-peers
      - alert: StratusPathBetweenNodesFailed
        expr: stratus_link_paths_failed > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Nodes that {{ $labels.instance }} hears on only one of two paths: {{ $value }}"
          runbook: docs/runbook.md#a-path-between-nodes-has-failed
      - alert: StratusWayBroken
        expr: stratus_way_broken_seconds > 60
        labels: { severity: warning }
        annotations:
          summary: "Full-size IPv{{ $labels.ip }} packets from {{ $labels.from }} do not reach {{ $labels.instance }} by way of the {{ $labels.via }}"
          runbook: docs/runbook.md#data-path-failure
      - alert: StratusSessionsDetoured
        expr: avg_over_time(stratus_detoured_sessions[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Sessions of {{ $labels.instance }} keep stalling, and go by a standby"
          runbook: docs/runbook.md#data-path-failure
      - alert: StratusSessionsShortOfCopies
        expr: sum by (job) (stratus_sessions_short_of_copies) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Sessions that lack a standby: {{ $value }}"
          runbook: docs/runbook.md#sessions-short-of-copies
      - alert: StratusSlowPeer
        expr: max by (job, peer) (stratus_peer_lag_seconds) > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is more than 30 s behind"
          runbook: docs/runbook.md#a-slow-peer
      - alert: StratusSessionsEnding
        expr: sum by (job) (increase(stratus_sessions_ended_total[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "More than five sessions have ended in ten minutes"
          runbook: docs/runbook.md#sessions-ending
      - alert: StratusCollectorDown
        expr: min by (job, collector) (min_over_time(stratus_bmp_up[1m])) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "BMP collector {{ $labels.collector }} has had no lasting connection for five minutes"
          runbook: docs/runbook.md#a-bmp-collector-is-down-or-behind
      - alert: StratusCollectorBehind
        expr: max by (job, collector) (stratus_bmp_lag_seconds) > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "BMP collector {{ $labels.collector }} is over five minutes behind"
          runbook: docs/runbook.md#a-bmp-collector-is-down-or-behind
      - alert: StratusPeerDown
        expr: max by (job, peer) (max_over_time(stratus_peer_up[1m])) == 0 unless on (job, peer) stratus_peer_state{state="disabled"}
        for: 4m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} has had no session for five minutes"
          runbook: docs/runbook.md#a-peer-is-down-or-flaps
      # The count is the cluster's, and its series moves with the peer from node to node.
      - alert: StratusPeerFlapping
        expr: max by (job, peer) (stratus_peer_flaps_total) - min by (job, peer) (min_over_time(stratus_peer_flaps_total[15m])) >= 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The session with {{ $labels.peer }} has ended {{ $value }} times in fifteen minutes"
          runbook: docs/runbook.md#a-peer-is-down-or-flaps
      - alert: StratusFamilyNotAgreed
        expr: max by (job, peer, family) (stratus_peer_family_not_agreed{offered_by="peer"})
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.peer }} offers {{ $labels.family }}, which its group lacks"
          runbook: docs/runbook.md#a-family-is-not-agreed
      - alert: StratusPeerHeldDown
        expr: sum by (job) (stratus_held_down_peers) > 0
        labels: { severity: warning }
        annotations:
          summary: "Peers that are refused for having passed a limit: {{ $value }}"
          runbook: docs/runbook.md#a-peer-is-held-down
      - alert: StratusPeerNearItsLimit
        expr: max by (job, peer) (stratus_peer_near_max_prefixes) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.peer }} nears its max_prefixes"
          runbook: docs/runbook.md#a-peer-is-held-down
      - alert: StratusShortOfMemory
        expr: stratus_memory_routes_bytes / stratus_memory_routes_budget_bytes > 0.7
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Routes take over 70% of their share of the memory of {{ $labels.instance }}"
          runbook: docs/runbook.md#short-of-memory
      - alert: StratusSlowLog
        expr: histogram_quantile(0.99, sum by (job, le) (rate(stratus_commit_duration_seconds_bucket[5m]))) > 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Best paths take more than 200 ms to commit in the cluster's Raft log"
          runbook: docs/runbook.md#a-slow-log
      - alert: StratusSlowPropagation
        expr: histogram_quantile(0.9, sum by (job, le) (rate(stratus_propagation_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A tenth of the route changes take more than a second to reach peers"
          runbook: docs/runbook.md#slow-propagation
      - alert: StratusRpkiCacheFailed
        expr: max by (job, cache) (stratus_rpki_cache_failed) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The RPKI cache {{ $labels.cache }} cannot be used"
          runbook: docs/runbook.md#rpki
      - alert: StratusRpkiStale
        expr: max by (job) (stratus_rpki_current) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No RPKI cache works"
          runbook: docs/runbook.md#rpki
      - alert: StratusRoasVanished
        expr: max by (job) (stratus_rpki_roas) < 0.8 * max by (job) (max_over_time(stratus_rpki_roas[1h]))
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A fifth of the ROAs have gone"
          runbook: docs/runbook.md#rpki
      - alert: StratusIgpStale
        expr: max by (job) (stratus_igp_current) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "IGP costs do not follow BGP-LS"
          runbook: docs/runbook.md#igp-costs-are-stale
      - alert: StratusBugContained
        expr: sum by (job) (increase(stratus_contained_bugs_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A route or a message has triggered a bug"
          runbook: docs/runbook.md#a-bug-was-contained
      - alert: StratusQuarantine
        expr: max by (job) (stratus_quarantined_peers) > 0
        labels: { severity: warning }
        annotations:
          summary: "Peers or routes are kept out until they are released"
          runbook: docs/runbook.md#a-bug-was-contained
      - alert: StratusUnsendableRoutes
        expr: sum by (job) (increase(stratus_unsendable_routes_total[10m])) > 0
        labels: { severity: info }
        annotations:
          summary: "Some routes fit no UPDATE, and are withheld"
          runbook: docs/runbook.md#unsendable-routes
