# Each alert fires for the instance "failing" and not for "healthy".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: finchway_circuit_teardowns_total{instance="failing",reason="protocol_violation"}
        values: 0+100x30
      - series: finchway_circuit_teardowns_total{instance="failing",reason="link_timeout"}
        values: 0+100x30
      - series: finchway_circuit_teardowns_total{instance="failing",reason="memory_limit"}
        values: 0+100x30
      - series: finchway_circuits_refused_total{instance="failing",reason="memory"}
        values: 0+100x30
      - series: finchway_queue_delay_seconds_bucket{instance="failing",class="interactive",le="0.05"}
        values: 0+980x30
      - series: finchway_queue_delay_seconds_bucket{instance="failing",class="interactive",le="5"}
        values: 0+980x30
      - series: finchway_queue_delay_seconds_bucket{instance="failing",class="bulk",le="5"}
        values: 0+980x30
      - series: finchway_queue_delay_seconds_bucket{instance="failing",class="interactive",le="+Inf"}
        values: 0+1000x30
      - series: finchway_queue_delay_seconds_bucket{instance="failing",class="bulk",le="+Inf"}
        values: 0+1000x30
      - series: finchway_kernel_unsent_bytes{instance="failing"}
        values: 60000x30
      - series: finchway_uplink_estimate_bytes_per_second{instance="failing"}
        values: 1000000x30
      - series: finchway_directory_fresh_lists{instance="failing"}
        values: 1x30
      - series: finchway_directory_authorities{instance="failing"}
        values: 3x30
      - series: up{instance="failing",job="finchway"}
        values: 0x30
      - series: finchway_circuit_teardowns_total{instance="healthy",reason="protocol_violation"}
        values: 0+0x30
      - series: finchway_circuit_teardowns_total{instance="healthy",reason="link_timeout"}
        values: 0+0x30
      - series: finchway_circuit_teardowns_total{instance="healthy",reason="memory_limit"}
        values: 0+0x30
      - series: finchway_circuits_refused_total{instance="healthy",reason="role"}
        values: 0+100x30
      - series: finchway_queue_delay_seconds_bucket{instance="healthy",class="interactive",le="0.05"}
        values: 0+995x30
      - series: finchway_queue_delay_seconds_bucket{instance="healthy",class="interactive",le="5"}
        values: 0+995x30
      - series: finchway_queue_delay_seconds_bucket{instance="healthy",class="bulk",le="5"}
        values: 0+995x30
      - series: finchway_queue_delay_seconds_bucket{instance="healthy",class="interactive",le="+Inf"}
        values: 0+1000x30
      - series: finchway_queue_delay_seconds_bucket{instance="healthy",class="bulk",le="+Inf"}
        values: 0+1000x30
      - series: finchway_kernel_unsent_bytes{instance="healthy"}
        values: 40000x30
      - series: finchway_uplink_estimate_bytes_per_second{instance="healthy"}
        values: 1000000x30
      - series: finchway_directory_fresh_lists{instance="healthy"}
        values: 2x30
      - series: finchway_directory_authorities{instance="healthy"}
        values: 3x30
      - series: up{instance="healthy",job="finchway"}
        values: 1x30
      - series: finchway_ready{instance="failing"}
        values: 0x30
      - series: finchway_ready{instance="healthy"}
        values: 1x30
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{instance="failing"}', value: 10 }
  - interval: 1m
    input_series:
      - { series: finchway_directory_fresh_lists, values: 0x30 }
      - { series: finchway_directory_authorities, values: 3x30 }
      - { series: finchway_directory_paused, values: 1x30 }
    alert_rule_test:
      - { eval_time: 30m, alertname: FinchwayDirectoryStale, exp_alerts: [] }
