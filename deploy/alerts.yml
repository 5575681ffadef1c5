# Prometheus rules for a Driftline cluster. Each alert names its section of docs/runbook.md.
groups:
  - name: driftline
    rules:
      - alert: DriftlineNodeDown
        expr: up{job="driftline"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not answer. See 'A dead node'."
      - alert: DriftlineArbiterMemberDown
        expr: up{job="driftline-arbiter"} == 0 or driftline_ready{job="driftline-arbiter"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not serve. See 'A lost arbiter'."
      - alert: DriftlineRegisterInTrouble
        expr: driftline_arbiter_register_closed > 0 or driftline_arbiter_disk_trouble > 0
        for: 1m
        annotations:
          summary: "The register is closed, or the disk of {{ $labels.instance }} is full. See 'A closed register'."
      - alert: DriftlineNodeUnreachable
        expr: driftline_unreachable_nodes > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has streams that wait for a silent node. See 'A stuck pipeline'."
      - alert: DriftlineStreamsLost
        expr: sum(increase(driftline_events_total{event=~"reference_lost|seat_lost"}[5m])) > 0
        annotations:
          summary: "Streams have ended with an error. See 'A dead node'."
      - alert: DriftlineBudgetNearlySpent
        expr: driftline_buffered_bytes / driftline_budget_bytes > 0.9
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is slowing its streams down. See 'A stuck pipeline'."
      - alert: DriftlineLinksDetoured
        expr: driftline_link_detours > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} reaches some nodes only through others. See 'A detour'."
      - alert: DriftlineLinksRejected
        expr: rate(driftline_link_rejections_total[5m]) > 0
        for: 15m
        annotations:
          summary: "{{ $labels.instance }} keeps turning connections away. See 'A node that does not join'."
      - alert: DriftlineCertificateExpires
        expr: driftline_certificate_left_seconds < 30 * 24 * 3600
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a month. See 'Renewing certificates'."
