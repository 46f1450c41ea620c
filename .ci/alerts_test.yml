# Each fault begins at minute 10. A restart at minute 2 must raise no alert.
rule_files: [../docs/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewater",instance="n"}', values: 1 1 0 1x20 }
      - { series: 'up{job="tidewater",instance="gone"}', values: 1x9 0x13 }
      - { series: 'tidewater_ready{instance="n"}', values: 1 1 stale 0 1x5 0x13 }
      - { series: 'tidewater_member_silent{instance="n",archive="harbor"}', values: _ _ 1 1 stale _x5 1x13 }
      - { series: 'tidewater_mirror_connected{instance="n"}', values: 1 1 0 1x6 0x13 }
      - { series: 'tidewater_segments_damaged{instance="n"}', values: 0x9 2x13 }
      - { series: 'tidewater_members_forked{instance="n"}', values: 0 0 3 0x6 3x13 }
      - { series: 'tidewater_roster_forks_merged{instance="n"}', values: 1x9 2x13 }
      - { series: 'tidewater_disk_free_bytes{instance="n"}', values: 1e11x9 1e8x13 }
      - { series: 'tidewater_certificate_expiry_timestamp_seconds{instance="n"}', values: 1e7x9 1e6x13 }
      - { series: 'tidewater_shelved_segments_unavailable{instance="n"}', values: 0x9 1x13 }
      - { series: 'tidewater_shelved_segments_short{instance="n"}', values: 0 1 1 0x6 1x13 }
      - { series: 'tidewater_shelves_down{instance="down"}', values: 0 0 1 0x6 1x13 }
      - { series: 'tidewater_source_failing{instance="n"}', values: 0 0 1 0x6 1x13 }
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[9m])
        eval_time: 9m
        exp_samples: []
      - expr: count without (alertstate, job) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="TidewaterNotReady",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterNotReady",instance="gone"}', value: 1 }
          - { labels: '{alertname="TidewaterMemberSilent",instance="n",archive="harbor"}', value: 1 }
          - { labels: '{alertname="TidewaterMirrorLost",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterDamage",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterShelvedRecordsMissing",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterShelvesShort",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterShelvesShort",instance="down"}', value: 1 }
          - { labels: '{alertname="TidewaterRosterFork",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterRosterForkMerged",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskFilling",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterCertificateExpiring",instance="n"}', value: 1 }
          - { labels: '{alertname="TidewaterSourceFailing",instance="n"}', value: 1 }
  - interval: 4m
    input_series:
      - { series: 'tidewater_last_backup_timestamp_seconds{instance="once"}', values: 1x800 }
      - { series: 'tidewater_last_backup_timestamp_seconds{instance="daily"}', values: 1x360 86400x440 }
      - { series: 'tidewater_last_backup_timestamp_seconds{instance="never"}', values: 0x800 }
    promql_expr_test:
      - expr: count without (alertstate) (ALERTS)
        eval_time: 49h
        exp_samples:
          - { labels: '{alertname="TidewaterBackupOld",instance="once"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'tidewater_disk_free_bytes{instance="just loaded"}', values: _x200 1e12-1e10x10 9e11x30 }
      - { series: 'tidewater_disk_free_bytes{instance="filling"}', values: 1e12-1e9x240 }
    promql_expr_test:
      - expr: count without (alertstate) (ALERTS)
        eval_time: 220m
        exp_samples:
          - { labels: '{alertname="TidewaterDiskFilling",instance="filling"}', value: 1 }
