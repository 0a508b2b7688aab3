# `page` is for a job that is stopped or about to be. `ticket` is for a repair that can wait until
# morning, because the job has routed around it. docs/runbook.md says what to do about each.
groups:
  - name: graywire
    rules:
      - alert: GraywireRankHoldsJobUp
        # The wait is the library's own measure, so ranks that are briefly late at every step, or
        # that end before the others, never match. One that has exited has time to be replaced,
        # and its replacement has the rest of that time to resync.
        expr: graywire_rank_trouble{state!~"exited|starting|unreachable"} and on (instance, job_name) graywire_waiting_seconds > 30
        labels: { severity: page }
        annotations:
          summary: "Rank {{ $labels.rank }} on server {{ $labels.server }}{{ with $labels.host }} ({{ . }}){{ end }} is {{ $labels.state }}"

      - alert: GraywireRankNotReplaced
        expr: max without (state, host, server) (graywire_rank_trouble{state=~"exited|starting"})
        for: 5m
        labels: { severity: page, state: exited }
        annotations:
          summary: "Rank {{ $labels.rank }} exited, and nothing has taken its place"

      - alert: GraywireRankSilent
        # The others may have stopped waiting for it, or be waiting outside the library.
        expr: graywire_rank_trouble{state="silent"}
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Rank {{ $labels.rank }}{{ with $labels.host }} on {{ . }}{{ end }} does not answer"

      - alert: GraywireJobSilent
        expr: graywire_job_unasked{reason="silent"}
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Job {{ $labels.job_name }} has processes, and none answers"

      - alert: GraywireStepsKeepFailing
        expr: increase(graywire_failures_total[10m]) >= 3
        labels: { severity: page }
        annotations:
          summary: "Steps keep failing; `graywire status` gives the last cause"

      - alert: GraywireServerHasNoCleanLink
        expr: graywire_server_clean_links == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Server {{ $labels.server }}{{ with $labels.host }} ({{ . }}){{ end }} has no clean link, and sets the job's pace"

      - alert: GraywireSwitchSick
        expr: graywire_switch_sick
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Switch {{ $labels.switch }} is faulty as a whole"

      - alert: GraywireStraggler
        # It is already a verdict on forty steps. Removing the host is a repair that can wait.
        expr: graywire_straggler_cost_ratio
        labels: { severity: ticket }
        annotations:
          summary: "Server {{ $labels.server }}{{ with $labels.host }} ({{ . }}){{ end }} makes steps {{ $value | humanizePercentage }} longer"

      - alert: GraywireBadNumbers
        # A scaler's overflows pass within a few steps.
        expr: graywire_bad_numbers == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Rank {{ $labels.rank }}{{ with $labels.host }} on {{ . }}{{ end }} was the first with bad numbers: {{ $labels.kind }}"

      - alert: GraywireNoSpareLeft
        expr: graywire_spares == 0 and graywire_spares_wanted > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Job {{ $labels.job_name }} has no spare host left"

      - alert: GraywireJobKeepsRestarting
        # Each restart is a job with a new name.
        expr: max by (instance) (graywire_restarts_total) - min by (instance) (min_over_time(graywire_restarts_total[1h])) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "The run has been restarted {{ $value }} times in an hour"

      - alert: GraywireSnapshotTooOld
        expr: graywire_snapshot_age_seconds > 3600
        labels: { severity: ticket }
        annotations:
          summary: "A lost host would cost job {{ $labels.job_name }} {{ $value | humanizeDuration }} of work"

      - alert: GraywireLinkSick
        # The symptom may change without the link getting any better.
        expr: max without (symptom, direction, drained, part_of) (graywire_link_sick{drained="false", part_of=""})
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Link {{ $labels.link }}{{ with $labels.interface }} ({{ $labels.host }}:{{ . }}){{ end }}{{ with $labels.switch }} to {{ . }} port {{ $labels.port }}{{ end }} is faulty"

      - alert: GraywireLinkFlaps
        expr: increase(graywire_nic_reroutes_total[1h]) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "Link {{ $labels.link }}{{ with $labels.interface }} ({{ $labels.host }}:{{ . }}){{ end }}{{ with $labels.switch }} to {{ . }} port {{ $labels.port }}{{ end }} keeps leaving service"

      - alert: GraywireDrainForgotten
        expr: max without (symptom, direction, drained, part_of) (graywire_link_sick{drained="true"})
        for: 4h
        labels: { severity: ticket }
        annotations:
          summary: "Link {{ $labels.link }}{{ with $labels.interface }} ({{ $labels.host }}:{{ . }}){{ end }}{{ with $labels.switch }} to {{ . }} port {{ $labels.port }}{{ end }} is still drained"

      - alert: GraywireStoreDown
        expr: graywire_store_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The store of job {{ $labels.job_name }} does not answer, so no rank can be replaced"

      - alert: GraywireJobNotSeen
        expr: graywire_job_found == 0 or graywire_job_unasked{reason="unreadable"} or up{job="graywire"} == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The exporter is down, or finds no job"

  - name: graywire-agent
    rules:
      - alert: GraywireAgentLinkSick
        expr: graywire_agent_link_sick == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The link of {{ $labels.interface }} on {{ $labels.instance }} is faulty"

      - alert: GraywireAgentLinkFlaps
        expr: increase(graywire_agent_verdicts_total[1h]) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "The link of {{ $labels.interface }} on {{ $labels.instance }} keeps failing"

      - alert: GraywireAgentLostNeighbour
        # A port that never had an agent at its other end does not match, and nor does a dead link.
        expr: >
          graywire_agent_neighbour == 0
          and max_over_time(graywire_agent_neighbour[1d]) == 1
          and graywire_agent_link_sick == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "No agent answers {{ $labels.interface }} on {{ $labels.instance }} any more"

      - alert: GraywireAgentDown
        expr: up{job="graywire-agent"} == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The agent on {{ $labels.instance }} is down"

      - alert: GraywirePortSick
        # Two agents may watch one switch.
        expr: max without (instance) (graywire_agent_port_sick) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The link of {{ $labels.switch }} port {{ $labels.port }}{{ with $labels.neighbour }} (to {{ . }}:{{ $labels.neighbour_interface }}){{ end }} is faulty"

      - alert: GraywirePortFlaps
        expr: max without (instance) (increase(graywire_agent_port_verdicts_total[1h])) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "The link of {{ $labels.switch }} port {{ $labels.port }}{{ with $labels.neighbour }} (to {{ . }}:{{ $labels.neighbour_interface }}){{ end }} keeps failing"

      - alert: GraywireSwitchNotWatched
        expr: max without (instance) (graywire_agent_switch_up) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "No agent gets the counters of {{ $labels.switch }}"
