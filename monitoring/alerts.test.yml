# promtool test rules monitoring/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a late rank pages only once the wait is long
    interval: 1m
    input_series:
      - { series: 'graywire_rank_trouble{rank="7", server="0", state="late"}', values: 1x5 }
      - { series: graywire_waiting_seconds, values: 1 1 1 1 45 }
    alert_rule_test:
      - { eval_time: 3m, alertname: GraywireRankHoldsJobUp }
      - eval_time: 4m
        alertname: GraywireRankHoldsJobUp
        exp_alerts:
          - exp_labels: { severity: page, rank: "7", server: "0", state: late }
            exp_annotations: { summary: Rank 7 on server 0 is late }

  - name: a straggler is named at once, with its cost
    interval: 1m
    input_series:
      - { series: 'graywire_straggler_cost_ratio{server="2", host="node2"}', values: _ 0.12 stale }
    alert_rule_test:
      - eval_time: 1m
        alertname: GraywireStraggler
        exp_alerts:
          - exp_labels: { severity: ticket, server: "2", host: node2 }
            exp_annotations: { summary: Server 2 (node2) makes steps 12% longer }
      - { eval_time: 2m, alertname: GraywireStraggler }

  - name: bad numbers page unless they pass, and a run that is losing its protection is a ticket
    interval: 1m
    input_series:
      - { series: 'graywire_bad_numbers{rank="2", host="node2", kind="not_finite"}', values: 1x9 }
      - { series: 'graywire_bad_numbers{rank="3", host="node3", kind="not_finite"}', values: 1 0x8 }
      - { series: 'graywire_spares{job_name="b"}', values: 0x9 }
      - { series: 'graywire_spares_wanted{job_name="b"}', values: 1x9 }
      - { series: 'graywire_restarts_total{job_name="a"}', values: 1 stale }
      - { series: 'graywire_restarts_total{job_name="b"}', values: _ 4x8 }
      - { series: 'graywire_snapshot_age_seconds{job_name="b"}', values: 3540+60x9 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GraywireSnapshotTooOld }
      - eval_time: 6m
        alertname: GraywireBadNumbers
        exp_alerts:
          - exp_labels: { severity: page, rank: "2", host: node2, kind: not_finite }
            exp_annotations: { summary: "Rank 2 on node2 was the first with bad numbers: not_finite" }
      - eval_time: 6m
        alertname: GraywireNoSpareLeft
        exp_alerts:
          - exp_labels: { severity: ticket, job_name: b }
            exp_annotations: { summary: Job b has no spare host left }
      - eval_time: 6m
        alertname: GraywireJobKeepsRestarting
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: The run has been restarted 3 times in an hour }
      - eval_time: 6m
        alertname: GraywireSnapshotTooOld
        exp_alerts:
          - exp_labels: { severity: ticket, job_name: b }
            exp_annotations: { summary: A lost host would cost job b 1h 5m 0s of work }

  - name: a rank that is soon replaced is no alert
    interval: 1m
    input_series:
      - { series: 'graywire_rank_trouble{rank="1", state="exited"}', values: 1 1 stale }
      - { series: 'graywire_rank_trouble{rank="2", state="exited"}', values: 1x6 }
      - { series: graywire_waiting_seconds, values: 0+60x6 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GraywireRankHoldsJobUp }
      - eval_time: 6m
        alertname: GraywireRankNotReplaced
        exp_alerts:
          - exp_labels: { severity: page, rank: "2", state: exited }
            exp_annotations: { summary: "Rank 2 exited, and nothing has taken its place" }

  - name: a replacement has the rest of that time to resync
    interval: 1m
    input_series:
      - { series: 'graywire_rank_trouble{rank="1", state="exited"}', values: 1 1 stale }
      - { series: 'graywire_rank_trouble{rank="1", host="node2", state="starting"}', values: _ _ 1x4 }
      - { series: graywire_waiting_seconds, values: 0+60x6 }
    alert_rule_test:
      - { eval_time: 4m, alertname: GraywireRankHoldsJobUp }
      - { eval_time: 4m, alertname: GraywireRankNotReplaced }
      - eval_time: 5m
        alertname: GraywireRankNotReplaced
        exp_alerts:
          - exp_labels: { severity: page, rank: "1", state: exited }
            exp_annotations: { summary: "Rank 1 exited, and nothing has taken its place" }

  - name: a lost machine and a stopped job page, and a lost store is a ticket
    interval: 1m
    input_series:
      - { series: 'graywire_rank_trouble{rank="2", host="node2", state="silent"}', values: 1x6 }
      - { series: 'graywire_rank_trouble{rank="3", state="unreachable"}', values: 1x6 }
      - { series: 'graywire_job_unasked{job_name="a", reason="silent"}', values: 1x6 }
      - { series: 'graywire_job_unasked{job_name="old", reason="unreadable"}', values: 1x6 }
      - { series: 'graywire_store_up{job_name="b"}', values: 0x6 }
    alert_rule_test:
      - eval_time: 6m
        alertname: GraywireRankSilent
        exp_alerts:
          - exp_labels: { severity: page, rank: "2", host: node2, state: silent }
            exp_annotations: { summary: Rank 2 on node2 does not answer }
      - eval_time: 1m
        alertname: GraywireJobSilent
        exp_alerts:
          - exp_labels: { severity: page, job_name: a, reason: silent }
            exp_annotations: { summary: "Job a has processes, and none answers" }
      - eval_time: 6m
        alertname: GraywireStoreDown
        exp_alerts:
          - exp_labels: { severity: ticket, job_name: b }
            exp_annotations: { summary: "The store of job b does not answer, so no rank can be replaced" }

  - name: one failure is no alert, and a series is
    interval: 1m
    input_series:
      - { series: graywire_failures_total, values: 0x10 1x10 2 3 4 5 }
    alert_rule_test:
      - { eval_time: 15m, alertname: GraywireStepsKeepFailing }
      - eval_time: 25m
        alertname: GraywireStepsKeepFailing
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Steps keep failing; `graywire status` gives the last cause" }

  - name: only a server's last link pages
    interval: 1m
    input_series:
      - { series: 'graywire_server_clean_links{server="1"}', values: 1x5 }
      - { series: 'graywire_server_clean_links{server="2"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 2m
        alertname: GraywireServerHasNoCleanLink
        exp_alerts:
          - exp_labels: { severity: page, server: "2" }
            exp_annotations: { summary: "Server 2 has no clean link, and sets the job's pace" }

  - name: a switch is one alert, a drain is none until forgotten, and a new symptom is the same one
    interval: 1m
    input_series:
      - { series: 'graywire_switch_sick{switch="leaf2"}', values: 1x5 }
      - { series: 'graywire_link_sick{link="s0.n2", drained="false", part_of="leaf2"}', values: 1x5 }
      - { series: 'graywire_link_sick{link="s1.n0", drained="true"}', values: 1x300 }
      - { series: 'graywire_link_sick{link="s5.n3", drained="false", symptom="lossy"}', values: 1 1 stale }
      - { series: 'graywire_link_sick{link="s5.n3", drained="false", symptom="silent"}', values: _ _ 1 1 }
    alert_rule_test:
      - { eval_time: 1m, alertname: GraywireLinkSick }
      - eval_time: 2m
        alertname: GraywireLinkSick
        exp_alerts:
          - exp_labels: { severity: ticket, link: s5.n3 }
            exp_annotations: { summary: Link s5.n3 is faulty }
      - eval_time: 2m
        alertname: GraywireSwitchSick
        exp_alerts:
          - exp_labels: { severity: page, switch: leaf2 }
            exp_annotations: { summary: Switch leaf2 is faulty as a whole }
      - { eval_time: 3h, alertname: GraywireDrainForgotten }
      - eval_time: 4h
        alertname: GraywireDrainForgotten
        exp_alerts:
          - exp_labels: { severity: ticket, link: s1.n0 }
            exp_annotations: { summary: Link s1.n0 is still drained }

  - name: one reroute is not flapping
    interval: 1m
    input_series:
      - { series: 'graywire_nic_reroutes_total{link="s0.n0"}', values: 0x30 1x30 }
      - { series: 'graywire_nic_reroutes_total{link="s0.n1"}', values: 0x30 1 2 3 4x30 }
    alert_rule_test:
      - eval_time: 1h
        alertname: GraywireLinkFlaps
        exp_alerts:
          - exp_labels: { severity: ticket, link: s0.n1 }
            exp_annotations: { summary: Link s0.n1 keeps leaving service }

  - name: the gap between two jobs is no alert
    interval: 1m
    input_series:
      - { series: graywire_job_found, values: 1 0x4 1 0x15 }
    alert_rule_test:
      - { eval_time: 12m, alertname: GraywireJobNotSeen }
      - eval_time: 20m
        alertname: GraywireJobNotSeen
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The exporter is down, or finds no job" }

  - name: an agent's lasting verdict is one alert, and its brief ones are another
    interval: 1m
    input_series:
      - { series: 'graywire_agent_link_sick{instance="a", interface="e0"}', values: 0 1x10 }
      - { series: 'graywire_agent_verdicts_total{instance="a", interface="e0"}', values: 0 1x10 }
      - { series: 'graywire_agent_link_sick{instance="a", interface="e1"}', values: 0 1 0 1 0 1 0 1 }
      - { series: 'graywire_agent_verdicts_total{instance="a", interface="e1"}', values: 0 1 1 2 2 3 3 4 }
    alert_rule_test:
      - eval_time: 7m
        alertname: GraywireAgentLinkSick
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a, interface: e0 }
            exp_annotations: { summary: The link of e0 on a is faulty }
      - eval_time: 7m
        alertname: GraywireAgentLinkFlaps
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a, interface: e1 }
            exp_annotations: { summary: The link of e1 on a keeps failing }

  - name: a lost neighbour is an alert, unless there never was one or the link is dead
    interval: 1m
    input_series:
      - { series: 'graywire_agent_neighbour{instance="a", interface="lost"}', values: 1 0x15 }
      - { series: 'graywire_agent_link_sick{instance="a", interface="lost"}', values: 0x16 }
      - { series: 'graywire_agent_neighbour{instance="a", interface="alone"}', values: 0x16 }
      - { series: 'graywire_agent_link_sick{instance="a", interface="alone"}', values: 0x16 }
      - { series: 'graywire_agent_neighbour{instance="a", interface="dead"}', values: 1 0x15 }
      - { series: 'graywire_agent_link_sick{instance="a", interface="dead"}', values: 0 1x15 }
      - { series: 'up{job="graywire-agent", instance="b"}', values: 1 0x15 }
    alert_rule_test:
      - eval_time: 15m
        alertname: GraywireAgentLostNeighbour
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a, interface: lost }
            exp_annotations: { summary: No agent answers lost on a any more }
      - eval_time: 15m
        alertname: GraywireAgentDown
        exp_alerts:
          - exp_labels: { severity: ticket, job: graywire-agent, instance: b }
            exp_annotations: { summary: The agent on b is down }

  - name: a link is named by both its ends, and one job's long wait pages for no other job's rank
    interval: 1m
    input_series:
      - series: 'graywire_link_sick{link="s5.n3", host="h", interface="e3", switch="l", port="p", drained="false"}'
        values: 1x5
      - { series: 'graywire_rank_trouble{job_name="a", rank="7", state="late"}', values: 1x5 }
      - { series: 'graywire_waiting_seconds{job_name="b"}', values: 45x5 }
    alert_rule_test:
      - { eval_time: 3m, alertname: GraywireRankHoldsJobUp }
      - eval_time: 3m
        alertname: GraywireLinkSick
        exp_alerts:
          - exp_labels: { severity: ticket, link: s5.n3, host: h, interface: e3, switch: l, port: p }
            exp_annotations: { summary: "Link s5.n3 (h:e3) to l port p is faulty" }

  - name: two watchers of a switch make one alert, and the loss of one of them makes none
    interval: 1m
    input_series:
      - { series: 'graywire_agent_port_sick{instance="a", switch="l", port="p", neighbour="h", neighbour_interface="e3"}', values: 1x15 }
      - { series: 'graywire_agent_port_sick{instance="b", switch="l", port="p", neighbour="h", neighbour_interface="e3"}', values: 1x15 }
      - { series: 'graywire_agent_port_verdicts_total{instance="a", switch="l", port="q"}', values: 0+1x15 }
      - { series: 'graywire_agent_switch_up{instance="a", switch="l"}', values: 1x15 }
      - { series: 'graywire_agent_switch_up{instance="b", switch="l"}', values: 0x15 }
      - { series: 'graywire_agent_switch_up{instance="a", switch="m"}', values: 0x15 }
    alert_rule_test:
      - eval_time: 15m
        alertname: GraywirePortSick
        exp_alerts:
          - exp_labels: { severity: ticket, switch: l, port: p, neighbour: h, neighbour_interface: e3 }
            exp_annotations: { summary: "The link of l port p (to h:e3) is faulty" }
      - eval_time: 15m
        alertname: GraywirePortFlaps
        exp_alerts:
          - exp_labels: { severity: ticket, switch: l, port: q }
            exp_annotations: { summary: The link of l port q keeps failing }
      - eval_time: 15m
        alertname: GraywireSwitchNotWatched
        exp_alerts:
          - exp_labels: { severity: ticket, switch: m }
            exp_annotations: { summary: No agent gets the counters of m }
