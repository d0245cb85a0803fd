# Example alerts for daemons that Prometheus scrapes as job "finchway".
# After a change, run `promtool test rules alerts.test.yml`.
groups:
  - name: finchway-promises
    rules:
      - alert: FinchwayProtocolViolations
        expr: increase(finchway_circuit_teardowns_total{reason="protocol_violation"}[15m]) > 10
        labels: { severity: warning, promise: P1 }
        annotations:
          summary: Circuits are closed because of altered, repeated or malformed cells.

      - alert: FinchwayLinkTimeouts
        expr: rate(finchway_circuit_teardowns_total{reason="link_timeout"}[5m]) > 1
        for: 15m
        labels: { severity: warning, promise: P2 }
        annotations:
          summary: Links keep timing out, so streams must resume. Check this host's connectivity.

      - alert: FinchwayInteractiveDelay
        expr: >
          histogram_quantile(0.99, sum by (job, instance, le)
            (rate(finchway_queue_delay_seconds_bucket{class="interactive"}[5m]))) > 0.05
        for: 5m
        labels: { severity: critical, promise: P3 }
        annotations:
          summary: The p99 queueing delay of low-rate circuits exceeds 50 ms.

      - alert: FinchwayKernelQueue
        expr: finchway_kernel_unsent_bytes / (finchway_uplink_estimate_bytes_per_second > 0) > 0.05
        for: 10m
        labels: { severity: warning, promise: P3 }
        annotations:
          summary: Kernel send buffers hold over 50 ms of the uplink, beyond the scheduler's control.

      - alert: FinchwayBulkDelay
        expr: >
          histogram_quantile(0.99, sum by (job, instance, le)
            (rate(finchway_queue_delay_seconds_bucket{class="bulk"}[5m]))) >= 5
        for: 15m
        labels: { severity: warning, promise: P4 }
        annotations:
          summary: Over 1% of bulk cells wait for 5 s or more, so circuits barely make progress.

      - alert: FinchwayQueueMemoryExhausted
        expr: >
          increase(finchway_circuit_teardowns_total{reason="memory_limit"}[15m]) > 0
          or increase(finchway_streams_evicted_total{reason="memory_limit"}[15m]) > 0
        labels: { severity: critical, promise: P4 }
        annotations:
          summary: Admitted circuits or streams were closed to stay within max_queue_memory.

      - alert: FinchwayOverCapacity
        expr: >
          rate(finchway_circuits_refused_total{
            reason!~"handshake|peer_share|quota|role|shutting_down"}[5m]) > 0.1
        for: 15m
        labels: { severity: warning, promise: P5 }
        annotations:
          summary: "The relay keeps refusing circuits: {{ $labels.reason }}."

  - name: finchway-health
    rules:
      - alert: FinchwayDown
        expr: up{job="finchway"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The daemon does not answer on metrics_listen.

      - alert: FinchwayDirectoryStale
        # A dormant client, and a relay that has used its quota, download lists less often.
        expr: >-
          2 * finchway_directory_fresh_lists <= finchway_directory_authorities
          unless finchway_directory_paused == 1
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: No majority of the relay lists is current, so the directory expires within a day. Check the clock and the authorities.

      - alert: FinchwayNotReady
        expr: finchway_ready == 0
        for: 20m
        labels: { severity: critical }
        annotations:
          summary: The node is out of service. `finchway status` shows the cause.

      - alert: FinchwayExitImpaired
        expr: finchway_exit_resolver_up == 0 or finchway_exit_blocked_ports > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The exit cannot resolve names or reach a port. `finchway status` shows which.

      - alert: FinchwayQuotaNearlyUsed
        expr: finchway_quota_used_bytes / (finchway_quota_limit_bytes > 0) > 0.9
        labels: { severity: warning }
        annotations:
          summary: The relay has used 90% of monthly_quota.
