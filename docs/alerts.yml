# Prometheus alert rules for a Tidewater node, scraped as the job "tidewater".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNotReady
        expr: tidewater_ready == 0 or up{job="tidewater"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is down or does not answer for its records. /readyz says why."
      - alert: TidewaterMemberSilent
        expr: tidewater_member_silent == 1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has not heard from {{ $labels.archive }}. Searches that need it are refused."
      - alert: TidewaterMirrorLost
        expr: tidewater_mirror_connected == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has lost its mirror. It refuses writes, or if paired only once its witnesses can hold no more."
      - alert: TidewaterDamage
        expr: tidewater_segments_damaged > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} cannot read some of its records. Its log names the file."
      - alert: TidewaterShelvedRecordsMissing
        expr: tidewater_shelved_segments_unavailable > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has records that no running shelf holds, and refuses searches that need them."
      - alert: TidewaterShelvesShort
        expr: tidewater_shelves_down > 0 or tidewater_shelved_segments_short > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has a shelf that is down, or records with too few copies. tidewater status says which."
      - alert: TidewaterRosterFork
        expr: tidewater_members_forked > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} sees members whose roster cannot be merged with its own."
      - alert: TidewaterRosterForkMerged
        expr: delta(tidewater_roster_forks_merged[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} has merged two rosters. Have the stewards check its members."
      - alert: TidewaterDiskFilling
        expr: tidewater_disk_free_bytes < 2^30 or (predict_linear(tidewater_disk_free_bytes[6h], 86400) < 0 and tidewater_disk_free_bytes offset 3h)
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB of disk left, or will have none in a day. It then refuses writes."
      - alert: TidewaterBackupOld
        expr: time() - (tidewater_last_backup_timestamp_seconds > 0) > 2 * 86400
        annotations:
          summary: "{{ $labels.instance }} was last backed up over two days ago."
      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks. Replace it, and send SIGHUP."
      - alert: TidewaterSourceFailing
        expr: tidewater_source_failing == 1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} cannot follow its source {{ $labels.source }}. Its log says why."
