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
          summary: "{{ $labels.instance }} has lost its mirror, and refuses writes."
      - alert: TidewaterDamage
        expr: tidewater_segments_damaged > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} cannot read some of its records. Its log names the file."
      - alert: TidewaterRosterFork
        expr: tidewater_members_forked > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} sees members whose roster cannot be merged with its own."
      - alert: TidewaterRosterForkMerged
        expr: delta(tidewater_roster_forks_merged[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} has merged two rosters. Have the stewards check its members."
