# Load these rules at both sites. Each site scrapes the metrics_address of its own nodes, in a job
# whose name starts with "fidsync". Use one job per replicated file system.
groups:
  - name: fidsync
    rules:
      - alert: FidsyncPointStale
        expr: >-
          max by (job) (fidsync_point_age_seconds > fidsync_max_point_age_seconds)
          or max by (job) (fidsync_alert{name="point_stale"}) == 1
        labels: {severity: critical}
        annotations: {summary: The newest recovery point is older than the objective.}

      - alert: FidsyncDatasetStale
        expr: >-
          max by (job, dataset) (fidsync_dataset_exact_age_seconds > fidsync_dataset_max_age_seconds)
          or max by (job, dataset) (fidsync_dataset_alert{name="dataset_stale"}) == 1
        labels: {severity: critical}
        annotations: {summary: "The dataset {{ $labels.dataset }} is not exact within its objective."}

      - alert: FidsyncDatasetMissing
        expr: max by (job, dataset) (fidsync_dataset_alert{name="dataset_missing"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The path of the dataset {{ $labels.dataset }} is absent, excluded or a symlink."}

      - alert: FidsyncPointDamaged
        expr: max by (job) (fidsync_alert{name="point_damaged"}) == 1
        labels: {severity: critical}
        annotations: {summary: The newest point cannot be fully restored. Run `fidsync verify`.}

      - alert: FidsyncReplicationStopped
        expr: min by (job) (fidsync_alert{name="replication_stopped"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No recovery point can be published. `fidsync status` gives the cause.}

      - alert: FidsyncNotReporting
        expr: >-
          (count by (job) (up{job=~"fidsync.*"}) unless count by (job) (fidsync_state))
          or absent(up{job=~"fidsync.*"})
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No node of this site reports a state.}

      - alert: FidsyncMassDeletion
        expr: max by (job) (fidsync_alert{name="mass_deletion"}) == 1
        labels: {severity: critical}
        annotations: {summary: Most files of a subtree were deleted or overwritten. An earlier point is held.}

      - alert: FidsyncResyncRequired
        expr: max by (job, name) (fidsync_alert{name=~"backlog_cap_exceeded|records_lost"}) == 1
        labels: {severity: critical}
        annotations: {summary: Records were folded or lost. `fidsync status` lists the subtrees.}

      - alert: FidsyncBacklogNearCap
        expr: max by (job) (fidsync_alert{name="backlog_near_cap"}) == 1
        labels: {severity: warning}
        annotations: {summary: A change log is past half of the backlog cap.}

      - alert: FidsyncPointsPartial
        expr: max by (job, name) (fidsync_alert{name=~"server_unreachable|files_unreadable"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: No point can be complete. `fidsync status` names the servers or files.}

      - alert: FidsyncCertificateExpiring
        expr: max by (job, instance) (fidsync_alert{name="certificate_expiring"}) == 1
        labels: {severity: warning}
        annotations: {summary: A certificate expires within 30 days.}

      - alert: FidsyncMirrorStale
        expr: max by (job) (fidsync_alert{name="mirror_stale"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: A standby mirror is too old or equals no point. `fidsync status` names it.}

      - alert: FidsyncRepositoryFilling
        expr: max by (job) (fidsync_alert{name="repository_filling"}) == 1
        labels: {severity: warning}
        annotations: {summary: The repository is full or at its quota within 14 days. Run `fidsync usage`.}

      - alert: FidsyncDegraded
        expr: >-
          max by (job, name)
          (fidsync_alert{name=~"node_unreachable|node_error|history_damaged|source_inconsistent|files_excluded|paused"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "`fidsync status` reports {{ $labels.name }}."}
