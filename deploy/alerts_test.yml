# Tests of alerts.yml: promtool test rules deploy/alerts_test.yml
# A series has a value for each minute, and 0x9 stands for ten zeros. Each alert is
# checked just before it is due, when it must be quiet, and then when it must fire.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster, in which one node restarts
    interval: 1m
    input_series:
      - {series: 'picket_manager_leading{instance="m1"}', values: 1x60}
      - {series: 'picket_manager_leading{instance="m2"}', values: 0x60}
      - {series: 'picket_manager_ready{instance="m1"}', values: 1x60}
      - {series: 'picket_manager_alarm{instance="m1"}', values: 0x60}
      - {series: 'picket_managers_down{instance="m1"}', values: 0x60}
      - {series: 'picket_witnesses{instance="m1"}', values: 5x60}
      - {series: 'picket_witnesses_up{instance="m1"}', values: 5x9 4x1 5x48}
      - {series: 'picket_chains_unwritable{instance="m1"}', values: 0x60}
      - {series: 'picket_chain_replicas{instance="m1"}', values: 5x60}
      - {series: 'picket_chain_fewest_members{instance="m1"}', values: 5x9 4x1 5x48}
      - {series: 'picket_chains{health="whole",instance="m1"}', values: 400x9 0x1 400x48}
      - {series: 'picket_chains{health="short",instance="m1"}', values: 0x9 400x1 0x48}
      - {series: 'picket_views_total{instance="m1"}', values: 800x9 1200x1 1600x48}
      - {series: 'picket_nodes_down{instance="m1"}', values: 0x9 1x1 0x48}
      - {series: 'picket_members_without_lease{instance="n1"}', values: 0x60}
      - {series: 'picket_disk_free_bytes{instance="n1"}', values: 50x60}
      - {series: 'picket_disk_size_bytes{instance="n1"}', values: 100x60}
      - {series: 'picket_disk_slow{instance="n1"}', values: 0x60}
      - {series: 'picket_node_late{cause="slow disk",instance="n1"}', values: 0x60}
      - {series: 'picket_certificate_remaining_seconds{instance="n1"}', values: 31536000-60x60}
      - {series: 'picket_requests_total{kind="read",instance="n1"}', values: 0+6000x60}
      - {series: 'picket_errors_total{prefix="UNAVAILABLE",instance="n1"}', values: 0x9 50x50}
      - {series: 'picket_errors_total{prefix="REFUSED",instance="n1"}', values: 0+600x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="0.005",instance="n1"}', values: 0+995x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="0.01",instance="n1"}', values: 0+1000x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="+Inf",instance="n1"}', values: 0+1000x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="0.025",instance="n1"}', values: 0+995x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="0.05",instance="n1"}', values: 0+1000x60}
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="+Inf",instance="n1"}', values: 0+1000x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h}

  - name: the leader loses its majority
    interval: 1m
    input_series:
      - {series: 'picket_manager_leading{instance="m1"}', values: 1 0x9}
    alert_rule_test:
      - {alertname: PicketNoManagerMajority, eval_time: 1m}
      - alertname: PicketNoManagerMajority
        eval_time: 1m15s
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No manager leads a majority, so no failed replica is replaced.", runbook: "docs/run/runbook.md#picketnomanagermajority"}

  - name: every manager dies
    interval: 1m
    input_series:
      - {series: 'picket_manager_leading{instance="m1"}', values: 1 stale}
    alert_rule_test:
      - {alertname: PicketNoManagerMajority, eval_time: 1m}
      - alertname: PicketNoManagerMajority
        eval_time: 1m15s
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No manager leads a majority, so no failed replica is replaced.", runbook: "docs/run/runbook.md#picketnomanagermajority"}

  - name: the managers have forgotten a view
    interval: 1m
    input_series:
      - {series: 'picket_manager_alarm{instance="m1"}', values: 0 1}
    alert_rule_test:
      - {alertname: PicketViewsForgotten, eval_time: 45s}
      - alertname: PicketViewsForgotten
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A node knows views or writes that the cluster has forgotten, so chains take no writes.", runbook: "docs/run/runbook.md#picketviewsforgotten"}

  - name: a manager is down
    interval: 1m
    input_series:
      - {series: 'picket_managers_down{instance="m1"}', values: 1x9}
    alert_rule_test:
      - {alertname: PicketManagerDown, eval_time: 4m}
      - alertname: PicketManagerDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A manager is down or cannot vote, so the majority has less to spare.", runbook: "docs/run/runbook.md#picketmanagerdown"}

  - name: a manager runs but cannot vote
    interval: 1m
    input_series:
      - {series: 'picket_manager_ready{instance="m2"}', values: 0x9}
    alert_rule_test:
      - {alertname: PicketManagerDown, eval_time: 4m}
      - alertname: PicketManagerDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: m2}
            exp_annotations: {summary: "A manager is down or cannot vote, so the majority has less to spare.", runbook: "docs/run/runbook.md#picketmanagerdown"}

  - name: first two witnesses of five are down, and then three
    interval: 1m
    input_series:
      - {series: 'picket_witnesses{instance="m1"}', values: 5x9}
      - {series: 'picket_witnesses_up{instance="m1"}', values: 3x4 2x4}
    alert_rule_test:
      - {alertname: PicketWitnessesDown, eval_time: 6m}
      - alertname: PicketWitnessesDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: m1}
            exp_annotations: {summary: "m1 reaches no majority of its witnesses, so it needs every other manager.", runbook: "docs/run/runbook.md#picketwitnessesdown"}

  - name: a failover is stuck
    interval: 1m
    input_series:
      - {series: 'picket_chains_unwritable{instance="m1"}', values: 30x9}
    alert_rule_test:
      - {alertname: PicketChainsUnwritable, eval_time: 15s}
      - alertname: PicketChainsUnwritable
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "30 chains take no writes.", runbook: "docs/run/runbook.md#picketchainsunwritable"}

  - name: a chain falls to three members, and then to two
    interval: 1m
    input_series:
      - {series: 'picket_chain_replicas{instance="m1"}', values: 5x9}
      - {series: 'picket_chain_fewest_members{instance="m1"}', values: 3x4 2x4}
    alert_rule_test:
      - {alertname: PicketChainAtRisk, eval_time: 5m}
      - alertname: PicketChainAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A chain has lost most of its members, and has 2 left.", runbook: "docs/run/runbook.md#picketchainatrisk"}

  - name: chains stay short through a change of leader
    interval: 1m
    input_series:
      - {series: 'picket_chains{health="short",instance="m1"}', values: 80x19 stale}
      - {series: 'picket_chains{health="short",instance="m2"}', values: _x20 80x19}
    alert_rule_test:
      - {alertname: PicketChainsShort, eval_time: 29m}
      - alertname: PicketChainsShort
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "80 chains still lack a member.", runbook: "docs/run/runbook.md#picketchainsshort"}

  - name: a node keeps leaving and joining
    interval: 1m
    input_series:
      - {series: 'picket_chains{health="whole",instance="m1"}', values: 400x60}
      - {series: 'picket_views_total{instance="m1"}', values: 0+160x60}
    alert_rule_test:
      - {alertname: PicketViewsChurning, eval_time: 30m}
      - alertname: PicketViewsChurning
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Members keep leaving and joining chains.", runbook: "docs/run/runbook.md#picketviewschurning"}

  - name: a node stays down through a change of leader
    interval: 1m
    input_series:
      - {series: 'picket_nodes_down{instance="m1"}', values: 2x2 stale}
      - {series: 'picket_nodes_down{instance="m2"}', values: _x3 2x9}
    alert_rule_test:
      - {alertname: PicketNodeDown, eval_time: 4m}
      - alertname: PicketNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "2 nodes do not report to the managers.", runbook: "docs/run/runbook.md#picketnodedown"}

  - name: a node cannot be scraped
    interval: 1m
    input_series:
      - {series: "up{job='picket',instance='n1'}", values: 0x9} # Prometheus makes this one itself.
    alert_rule_test:
      - {alertname: PicketNotScraped, eval_time: 4m}
      - alertname: PicketNotScraped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: picket, instance: n1}
            exp_annotations: {summary: "n1 gives no metrics, so its own alerts cannot fire.", runbook: "docs/run/runbook.md#picketnotscraped"}

  - name: a node is cut off
    interval: 1m
    input_series:
      - {series: 'picket_members_without_lease{instance="n1"}', values: 400x9}
    alert_rule_test:
      - {alertname: PicketLeasesExpired, eval_time: 15s}
      - alertname: PicketLeasesExpired
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: page, instance: n1}
            exp_annotations: {summary: "400 replicas on n1 refuse reads.", runbook: "docs/run/runbook.md#picketleasesexpired"}

  - name: a disk fills
    interval: 1m
    input_series:
      - {series: 'picket_disk_size_bytes{instance="n1"}', values: 100x19}
      - {series: 'picket_disk_free_bytes{instance="n1"}', values: 20x4 15x14}
    alert_rule_test:
      - {alertname: PicketDiskFilling, eval_time: 9m}
      - alertname: PicketDiskFilling
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations: {summary: "n1 has 15% of its disk left.", runbook: "docs/run/runbook.md#picketdiskfilling"}

  - name: a disk is down to its reserve
    interval: 1m
    input_series:
      - {series: 'picket_disk_nearly_full{instance="n1"}', values: 0x4 1}
    alert_rule_test:
      - {alertname: PicketDiskNearlyFull, eval_time: 4m}
      - alertname: PicketDiskNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1}
            exp_annotations:
              summary: n1 is down to its reserve of disk, so its chains refuse writes that add data.
              runbook: docs/run/runbook.md#picketdisknearlyfull

  - name: the clocks jump together at one node, another is alone, and a third is outvoted
    interval: 1m
    input_series:
      - {series: 'picket_clock_jump_seconds{instance="n1"}', values: 0 7200x9}
      - {series: 'picket_clock_error_seconds{instance="n1"}', values: 0 7200x9}
      - {series: 'picket_clock_unconfirmed{instance="n2"}', values: 0 1x9}
      - {series: 'picket_clock_jump_seconds{instance="n3"}', values: 0x10}
      - {series: 'picket_clock_error_seconds{instance="n3"}', values: 0 -40x9}
    alert_rule_test:
      - {alertname: PicketTimeInDoubt, eval_time: 1m}
      - alertname: PicketTimeInDoubt
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1}
            exp_annotations: {summary: "n1 is in doubt of the time of day, so rentals outlast their deadlines.", runbook: "docs/run/runbook.md#pickettimeindoubt"}
          - exp_labels: {severity: page, instance: n2}
            exp_annotations: {summary: "n2 is in doubt of the time of day, so rentals outlast their deadlines.", runbook: "docs/run/runbook.md#pickettimeindoubt"}
      - {alertname: PicketClockWrong, eval_time: 5m}
      - alertname: PicketClockWrong
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n3}
            exp_annotations: {summary: "n3 has a clock that is 40 s from the cluster's time.", runbook: "docs/run/runbook.md#picketclockwrong"}

  - name: a disk is slow for a second minute in ten
    interval: 1m
    input_series:
      - {series: 'picket_disk_slow{instance="n1"}', values: 0x9 1 0 1}
    alert_rule_test:
      - {alertname: PicketDiskSlow, eval_time: 11m}
      - alertname: PicketDiskSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations: {summary: "n1 syncs so slowly that it holds up its chains.", runbook: "docs/run/runbook.md#picketdiskslow"}

  - name: a node is late for a second minute in ten
    interval: 1m
    input_series:
      - {series: 'picket_node_late{cause="slow disk",instance="n1"}', values: 0x9 1 0 1}
    alert_rule_test:
      - {alertname: PicketNodeLate, eval_time: 11m}
      - alertname: PicketNodeLate
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1, cause: slow disk}
            exp_annotations: {summary: "n1 is late beside its peers, and steps aside from its chains: slow disk.", runbook: "docs/run/runbook.md#picketnodelate"}

  - name: a certificate has less than 30 days left
    interval: 1m
    input_series:
      - {series: 'picket_certificate_remaining_seconds{instance="n1"}', values: 2592000 2505600}
    alert_rule_test:
      - {alertname: PicketCertificateExpiring, eval_time: 45s}
      - alertname: PicketCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations: {summary: "The certificate of n1 expires in 29d 0h 0m 0s.", runbook: "docs/run/runbook.md#picketcertificateexpiring"}

  - name: requests are told to retry
    interval: 1m
    input_series:
      - {series: 'picket_requests_total{kind="write",instance="n1"}', values: 0+6000x9}
      - {series: 'picket_errors_total{prefix="UNAVAILABLE",instance="n1"}', values: 0+60x9}
      - {series: 'picket_errors_total{prefix="INDOUBT",instance="n1"}', values: 0+60x9}
    alert_rule_test:
      - {alertname: PicketRequestsFailing, eval_time: 3m}
      - alertname: PicketRequestsFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2% of requests are told to retry.", runbook: "docs/run/runbook.md#picketrequestsfailing"}

  - name: reads are slow
    interval: 1m
    input_series:
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="0.005",instance="n1"}', values: 0+980x19}
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="0.01",instance="n1"}', values: 0+1000x19}
      - {series: 'picket_request_duration_seconds_bucket{kind="read",le="+Inf",instance="n1"}', values: 0+1000x19}
    alert_rule_test:
      - {alertname: PicketRequestsSlow, eval_time: 15m}
      - alertname: PicketRequestsSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, kind: read}
            exp_annotations: {summary: "The p99 of a read is 7.5ms.", runbook: "docs/run/runbook.md#picketrequestsslow"}

  - name: writes are slow
    interval: 1m
    input_series:
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="0.025",instance="n1"}', values: 0+980x19}
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="0.05",instance="n1"}', values: 0+1000x19}
      - {series: 'picket_request_duration_seconds_bucket{kind="write",le="+Inf",instance="n1"}', values: 0+1000x19}
    alert_rule_test:
      - {alertname: PicketRequestsSlow, eval_time: 15m}
      - alertname: PicketRequestsSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket, kind: write}
            exp_annotations: {summary: "The p99 of a write is 37.5ms.", runbook: "docs/run/runbook.md#picketrequestsslow"}

  - name: a transfer is held up, and then its refund does not fit
    interval: 1m
    input_series:
      - {series: 'picket_transfer_oldest_pending_seconds{instance="n1"}', values: 0 30 90 0x5}
      - {series: 'picket_transfers_unclaimed_total{instance="n1"}', values: 0x2 1x5}
    alert_rule_test:
      - {alertname: PicketTransferStuck, eval_time: 1m}
      - alertname: PicketTransferStuck
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A transfer has been under way for 1m 30s.", runbook: "docs/run/runbook.md#pickettransferstuck"}
      - {alertname: PicketGoodsUnclaimed, eval_time: 2m}
      - alertname: PicketGoodsUnclaimed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A transfer has paid goods into a key beside their own.", runbook: "docs/run/runbook.md#picketgoodsunclaimed"}

  - name: a node starts with damage, which takes long to mend
    interval: 1m
    input_series:
      - {series: 'picket_damage_found_total{in="log",instance="n1"}', values: 3x70}
      - {series: 'picket_chains_damaged{instance="n1"}', values: 2x7 0x62}
    alert_rule_test:
      - alertname: PicketDamageFound
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations: {summary: n1 has found damaged data on its disk., runbook: "docs/run/runbook.md#picketdamagefound"}
      - {alertname: PicketDamageFound, eval_time: 65m}
      - {alertname: PicketDamageUnmended, eval_time: 4m}
      - alertname: PicketDamageUnmended
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1}
            exp_annotations: {summary: n1 cannot get back what damage has taken from 2 chains., runbook: "docs/run/runbook.md#picketdamageunmended"}

  - name: scrubs fail in both ways
    interval: 1m
    input_series:
      - {series: 'picket_scrubs_failing{reason="differ",instance="n1"}', values: 0 1x70}
      - {series: 'picket_scrubs_failing{reason="unfinished",instance="n1"}', values: 2x70}
    alert_rule_test:
      - {alertname: PicketReplicasDiffer, eval_time: 0m}
      - alertname: PicketReplicasDiffer
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1, reason: differ}
            exp_annotations: {summary: n1 has found replicas that differ., runbook: "docs/run/runbook.md#picketreplicasdiffer"}
      - {alertname: PicketScrubUnfinished, eval_time: 59m}
      - alertname: PicketScrubUnfinished
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1, reason: unfinished}
            exp_annotations: {summary: n1 cannot compare the replicas of 2 chains., runbook: "docs/run/runbook.md#picketscrubunfinished"}

  - name: one feed is full, one is new, and one is full but long enough
    interval: 1m
    input_series:
      - {series: 'picket_feed_reach_seconds{instance="n1"}', values: 120x10}
      - {series: 'picket_feed_cut_short{instance="n1"}', values: 1x10}
      - {series: 'picket_feed_reach_seconds{instance="n2"}', values: 0+60x10}
      - {series: 'picket_feed_cut_short{instance="n2"}', values: 0x10}
      - {series: 'picket_feed_reach_seconds{instance="n3"}', values: 7200x10}
      - {series: 'picket_feed_cut_short{instance="n3"}', values: 1x10}
    alert_rule_test:
      - {alertname: PicketFeedShort, eval_time: 4m}
      - alertname: PicketFeedShort
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: n1}
            exp_annotations: {summary: The feed of n1 reaches back only 2m 0s., runbook: "docs/run/runbook.md#picketfeedshort"}

  - name: the first backup comes after 80 minutes
    interval: 1m
    input_series:
      - {series: 'picket_backup_timestamp_seconds{instance="n1"}', values: 0x79 4800x10}
      - {series: 'picket_backup_timestamp_seconds{instance="n4"}', values: 0x90}
    alert_rule_test:
      - {alertname: PicketNoBackup, eval_time: 50m}
      - alertname: PicketNoBackup
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: No backup or archive's cut is on record from the last two days., runbook: "docs/run/runbook.md#picketnobackup"}
      - {alertname: PicketNoBackup, eval_time: 85m}

  - name: a partial restore leaves blind spots for ten minutes
    interval: 1m
    input_series:
      - {series: 'picket_chains_blind{instance="m1"}', values: 2x10 0x5}
    alert_rule_test:
      - alertname: PicketBlindSpot
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 chains refuse new transfers from some slots, after a partial restore.", runbook: "docs/run/runbook.md#picketblindspot"}
      - {alertname: PicketBlindSpot, eval_time: 12m}

  - name: an archive starts, and stops after its cut of minute 20
    interval: 1m
    input_series:
      - {series: 'picket_archive_cut_timestamp_seconds{instance="n1"}', values: 0x14 900+60x5 1200x30}
      - {series: 'picket_archive_cut_timestamp_seconds{instance="n2"}', values: 0x14 900x36}
      - {series: 'picket_archive_cut_timestamp_seconds{instance="n3"}', values: 0x51}
    alert_rule_test:
      - {alertname: PicketArchiveStale, eval_time: 14m}
      - {alertname: PicketArchiveStale, eval_time: 29m}
      - alertname: PicketArchiveStale
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The archive has stored no cut for 11m 0s., runbook: "docs/run/runbook.md#picketarchivestale"}
