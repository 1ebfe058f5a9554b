# Prometheus alert rules for one hypersum cluster. The limits are those of `hypersum health`.
groups:
  - name: hypersum
    rules:
      - alert: HypersumNoCoordinator
        expr: absent(hypersum_coordinator == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No coordinator can be scraped: control nodes are down, or the catalog is lost. Run hypersum health."}
      - alert: HypersumHalted
        expr: max(hypersum_halted) == 1
        labels: {severity: critical}
        annotations: {summary: "The catalog is halted. hypersum health, with the first client.toml, says why and what to do."}
      - alert: HypersumLatePublication
        expr: hypersum_late_days > 0
        labels: {severity: critical}
        annotations: {summary: "Publication is overdue. hypersum status names what it waits for."}
      - alert: HypersumInexact
        expr: hypersum_inexact_days > 0
        labels: {severity: critical}
        annotations: {summary: "A day's counts don't add up, so it is not published. hypersum health says why."}
      - alert: HypersumLostData
        expr: hypersum_lost_blobs > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} captures or tiles have too few copies to restore. Bring their nodes back."}
      - alert: HypersumUnsignedDay
        expr: hypersum_health{kind="unsigned-day"} > 0
        labels: {severity: warning}
        annotations: {summary: "A day was published without a listed tap's sign-off. hypersum health names them."}
      - alert: HypersumSlowClose
        expr: hypersum_close_seconds > 60
        labels: {severity: warning}
        annotations: {summary: "The close took {{ $value }} s. hypersum status {{ $labels.day }} names its slowest nodes."}
      # These two cover every kind of finding that has no rule of its own on the coordinator's metrics.
      - alert: HypersumCritical
        expr: hypersum_health{kind!~"halted|late-publication|inexact|lost-data"} == 2
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "hypersum health reports {{ $labels.kind }}, and says what to do."}
      - alert: HypersumWarning
        expr: hypersum_health{kind!~"lost-node|slow-node|missing-copies|silent-tap|wrong-clock|unsigned-day"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "hypersum health reports {{ $labels.kind }}, and says what to do."}
      - alert: HypersumNodesDown
        expr: hypersum_nodes_down > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes don't answer. Start them, or drain those that are gone for good."}
      - alert: HypersumSlowNode
        expr: hypersum_slow_nodes > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes have a slow {{ $labels.resource }}. hypersum health names them."}
      - alert: HypersumEtcdWaiting
        expr: hypersum_etcd_waiting == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} doesn't serve the catalog. Stop no other control node. Its log says why."}
      - alert: HypersumMissingCopies
        expr: hypersum_missing_copies > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} copies have yet to be made again."}
      - alert: HypersumSilentTap
        expr: time() - hypersum_tap_heard_seconds > 2 * 3600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.tap }} has sent nothing for two hours, or ever. Check it, or retire it."}
      - alert: HypersumUnarchivedDay
        expr: hypersum_unarchived_seconds{home!=""} > 86400
        for: 26h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.home }} has lacked a published day for over a day. Check that hypersum archive still runs."}
      - alert: HypersumDiskFilling
        expr: hypersum_disk_used_bytes / (hypersum_disk_used_bytes + hypersum_disk_free_bytes) > 0.85
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over 85% full. Add nodes, or delete old days."}
      - alert: HypersumDiskFull
        expr: hypersum_disk_full == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses uploads. Add nodes, or delete old days."}
      - alert: HypersumDiskFailing
        expr: hypersum_disk_failing == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} can't write to its disk. Replace it."}
      - alert: HypersumWrongClock
        expr: hypersum_wrong_clocks > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes have the wrong time. hypersum health names them."}
      - alert: HypersumDamagedBlobs
        expr: increase(hypersum_damaged_blobs_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged blobs. Check its disk."}
      - alert: HypersumCertificateExpiring
        expr: hypersum_certificate_expiry_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} hasn't renewed its certificate. Its log says why."}
