# Prometheus alert rules. docs/run/runbook.md has an entry for each.
# Scrape every manager and every node, as prometheus.yml does. The rules expect one cluster.
# Only the leading manager reports on the cluster. max() and sum() drop its name, or
# each change of leader would start an alert's wait again.
groups:
  - name: picket-managers
    rules:
      - alert: PicketNoManagerMajority
        expr: absent(picket_manager_leading == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No manager leads a majority, so no failed replica is replaced.
          runbook: docs/run/runbook.md#picketnomanagermajority
      - alert: PicketViewsForgotten
        expr: max(picket_manager_alarm) == 1
        labels: {severity: page}
        annotations:
          summary: A node knows views or writes that the cluster has forgotten, so chains take no writes.
          runbook: docs/run/runbook.md#picketviewsforgotten
      - alert: PicketManagerDown
        expr: max(picket_managers_down) > 0 or picket_manager_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A manager is down or cannot vote, so the majority has less to spare.
          runbook: docs/run/runbook.md#picketmanagerdown
      - alert: PicketWitnessesDown
        expr: picket_witnesses > 0 and picket_witnesses_up <= picket_witnesses / 2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reaches no majority of its witnesses, so it needs every other manager."
          runbook: docs/run/runbook.md#picketwitnessesdown

  - name: picket-chains
    rules:
      - alert: PicketChainsUnwritable
        expr: max(picket_chains_unwritable) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} chains take no writes."
          runbook: docs/run/runbook.md#picketchainsunwritable
      - alert: PicketChainAtRisk
        expr: max(picket_chain_fewest_members) < max(picket_chain_replicas) / 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A chain has lost most of its members, and has {{ $value }} left.
          runbook: docs/run/runbook.md#picketchainatrisk
      - alert: PicketChainsShort
        expr: max(picket_chains{health="short"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} chains still lack a member."
          runbook: docs/run/runbook.md#picketchainsshort
      - alert: PicketArchiveStale
        # A cluster that has never had an archive shows 0.
        expr: time() - (max(picket_archive_cut_timestamp_seconds) > 0) > 600
        labels: {severity: page}
        annotations:
          summary: "The archive has stored no cut for {{ $value | humanizeDuration }}."
          runbook: docs/run/runbook.md#picketarchivestale
      - alert: PicketNoBackup
        # A cluster that has never had one shows 0.
        expr: time() - max(picket_backup_timestamp_seconds) > 2 * 86400 or max(picket_backup_timestamp_seconds) == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No backup or archive's cut is on record from the last two days.
          runbook: docs/run/runbook.md#picketnobackup
      - alert: PicketBlindSpot
        expr: max(picket_chains_blind) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} chains refuse new transfers from some slots, after a partial restore."
          runbook: docs/run/runbook.md#picketblindspot
      - alert: PicketViewsChurning
        expr: sum(increase(picket_views_total[10m])) > sum(picket_chains)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Members keep leaving and joining chains.
          runbook: docs/run/runbook.md#picketviewschurning

  - name: picket-nodes
    rules:
      - alert: PicketNodeDown
        expr: max(picket_nodes_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes do not report to the managers."
          runbook: docs/run/runbook.md#picketnodedown
      - alert: PicketNotScraped
        expr: up{job="picket"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics, so its own alerts cannot fire."
          runbook: docs/run/runbook.md#picketnotscraped
      - alert: PicketLeasesExpired
        expr: picket_members_without_lease > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} refuse reads."
          runbook: docs/run/runbook.md#picketleasesexpired
      - alert: PicketDiskFilling
        expr: picket_disk_free_bytes / picket_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          runbook: docs/run/runbook.md#picketdiskfilling
      - alert: PicketDiskNearlyFull
        expr: picket_disk_nearly_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down to its reserve of disk, so its chains refuse writes that add data."
          runbook: docs/run/runbook.md#picketdisknearlyfull
      - alert: PicketTimeInDoubt
        expr: picket_clock_jump_seconds != 0 or picket_clock_unconfirmed == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is in doubt of the time of day, so rentals outlast their deadlines."
          runbook: docs/run/runbook.md#pickettimeindoubt
      - alert: PicketClockWrong
        expr: abs(picket_clock_error_seconds) > 1 and picket_clock_jump_seconds == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a clock that is {{ $value }} s from the cluster's time."
          runbook: docs/run/runbook.md#picketclockwrong
      - alert: PicketDamageFound
        # A node may find damage as it starts, so the counter's first sample counts too.
        expr: sum by (instance) (picket_damage_found_total) > (sum by (instance) (picket_damage_found_total offset 1h) or 0 * sum by (instance) (picket_damage_found_total))
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data on its disk."
          runbook: docs/run/runbook.md#picketdamagefound
      - alert: PicketDamageUnmended
        expr: picket_chains_damaged > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot get back what damage has taken from {{ $value }} chains."
          runbook: docs/run/runbook.md#picketdamageunmended
      - alert: PicketReplicasDiffer
        expr: picket_scrubs_failing{reason="differ"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found replicas that differ."
          runbook: docs/run/runbook.md#picketreplicasdiffer
      - alert: PicketScrubUnfinished
        expr: picket_scrubs_failing{reason="unfinished"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot compare the replicas of {{ $value }} chains."
          runbook: docs/run/runbook.md#picketscrubunfinished
      - alert: PicketDiskSlow
        expr: avg_over_time(picket_disk_slow[10m]) > 0.1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} syncs so slowly that it holds up its chains."
          runbook: docs/run/runbook.md#picketdiskslow
      - alert: PicketNodeLate
        expr: avg_over_time(picket_node_late[10m]) > 0.1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is late beside its peers, and steps aside from its chains: {{ $labels.cause }}."
          runbook: docs/run/runbook.md#picketnodelate
      - alert: PicketFeedShort
        expr: picket_feed_reach_seconds < 3600 and picket_feed_cut_short == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The feed of {{ $labels.instance }} reaches back only {{ $value | humanizeDuration }}."
          runbook: docs/run/runbook.md#picketfeedshort
      - alert: PicketCertificateExpiring
        expr: picket_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/run/runbook.md#picketcertificateexpiring

  - name: picket-clients
    rules:
      - alert: PicketRequestsFailing
        expr: sum(rate(picket_errors_total{prefix=~"UNAVAILABLE|INDOUBT"}[2m])) / sum(rate(picket_requests_total[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are told to retry."
          runbook: docs/run/runbook.md#picketrequestsfailing
      - alert: PicketRequestsSlow
        expr: >
          histogram_quantile(0.99, sum by (kind, le) (rate(picket_request_duration_seconds_bucket{kind="read"}[5m]))) > 0.005
          or histogram_quantile(0.99, sum by (kind, le) (rate(picket_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.025
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of a {{ $labels.kind }} is {{ $value | humanizeDuration }}."
          runbook: docs/run/runbook.md#picketrequestsslow
      - alert: PicketTransferStuck
        expr: max(picket_transfer_oldest_pending_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: "A transfer has been under way for {{ $value | humanizeDuration }}."
          runbook: docs/run/runbook.md#pickettransferstuck
      - alert: PicketGoodsUnclaimed
        expr: sum(increase(picket_transfers_unclaimed_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: A transfer has paid goods into a key beside their own.
          runbook: docs/run/runbook.md#picketgoodsunclaimed
