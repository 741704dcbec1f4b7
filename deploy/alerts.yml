# Prometheus alert rules for a network with hourly rounds. See docs/monitoring.md.
groups:
  - name: peermoe
    rules:
      - alert: PeermoeNodeDown
        expr: up{job="peermoe"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The node is dead or frozen. It exports nothing, so no other rule can fire for it."
      - alert: PeermoeNoCoordinator
        expr: absent(peermoe_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is being scraped. Evaluate this on another machine than the coordinator's."
      - alert: PeermoeLedgerStopped
        expr: peermoe_ready == 0 and peermoe_standby == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No round runs. `peermoe status` names the missing witnesses."
      - alert: PeermoeWitnessMissing
        expr: peermoe_connected_witness_count < peermoe_witness_count
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A further loss may prevent a restart or a takeover."
      - alert: PeermoeUnderReplicated
        expr: peermoe_under_replicated_count > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Repair lacks a source or a target, or holders keep failing. /v1/fleet lists the blobs."
      - alert: PeermoeBlobLost
        expr: peermoe_lost_count > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A version or a contribution has no copy left."
      - alert: PeermoeFewHolders
        expr: peermoe_live_inbound_count < 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more failure may stop saves."
      - alert: PeermoeRoundsStopped
        # The ranges bridge a failed scrape, which would restart `for`.
        expr: >-
          changes(peermoe_round[10m]) == 0
          and max_over_time(peermoe_is_paused[10m]) == 0 and max_over_time(peermoe_is_finished[10m]) == 0
        for: 2h50m
        labels: {severity: critical}
        annotations:
          summary: "No round has opened for 3 hours."
      - alert: PeermoeNothingMerged
        expr: >-
          max_over_time(peermoe_last_round_merged_count[10m]) == 0
          and max_over_time(peermoe_is_paused[10m]) == 0 and max_over_time(peermoe_is_finished[10m]) == 0
        for: 2h20m
        labels: {severity: critical}
        annotations:
          summary: "Three hourly rounds have merged no contribution. The dashboard lists the deferred merges."
      - alert: PeermoeDiskFault
        expr: peermoe_disk_fault == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator cannot write its copy of the ledger."
      - alert: PeermoeQualityShifted
        expr: peermoe_shifted_clinic_count > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A clinic's accuracy, abstentions or label mix has shifted. `peermoe status` names it."
      - alert: PeermoeUnderTriageRose
        expr: peermoe_mean_under_triage_rate - min_over_time(peermoe_mean_under_triage_rate[1d]) > 0.05
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The newest model under-triages 5 points more than within the last day."
