# Alert rules for Prometheus. Scrape all controllers of a cluster in one job.
groups:
  - name: netquorum-reservations
    rules:
      - alert: NetquorumReservationsDown
        expr: max by (job) (netquorum_reservations_down) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} reservations have no path; see "netquorum list --state down"'
      - alert: NetquorumReservationsUnprotected
        expr: max by (job) (netquorum_reservations_unprotected) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} protected reservations have no standby path'
      - alert: NetquorumNetworkFault
        expr: max by (job, fault, element) (netquorum_faulty_element) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.element }} has the fault {{ $labels.fault }}'
      - alert: NetquorumSwitchesNotReconciled
        expr: sum by (job) (netquorum_switches_reconciled_here) < max by (job) (netquorum_switches)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Only {{ $value }} switches have an owner that has installed their rules'
      - alert: NetquorumStateNearlyFull
        expr: max by (job) (netquorum_reservations / netquorum_reservation_limit) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The reservations fill over 90% of what the smallest heap holds'
      - alert: NetquorumRequestMemoryNearlyFull
        expr: max by (job) (netquorum_request_memory_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Writes with a request_id and no fence will soon be refused'
  - name: netquorum-controllers
    rules:
      # The second term finds a cluster while the controllers of another still answer.
      - alert: NetquorumNoControllerAnswers
        expr: >
          absent(netquorum_ready)
          or on () (max by (job) (up) == 0 and on (job) last_over_time(netquorum_ready[1d]))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'Prometheus gets metrics from no controller; all are down, or refuse its token'
      - alert: NetquorumNoReadyController
        expr: max by (job) (netquorum_ready) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: 'No controller is ready, so nothing is reserved or restored'
      - alert: NetquorumControllerNotReady
        expr: netquorum_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is not ready; its status tells why'
      - alert: NetquorumControllersMissing
        expr: max by (job) (netquorum_controllers - netquorum_controllers_alive) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} controllers do not answer their peers'
      - alert: NetquorumProblems
        expr: max by (job) (netquorum_problems) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '"netquorum status" lists {{ $value }} problems'
      - alert: NetquorumFrequentElections
        expr: max by (job) (changes(netquorum_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: 'The term changed {{ $value }} times in 10 minutes'
      - alert: NetquorumViewStale
        expr: netquorum_view_age_seconds > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'A switch report at {{ $labels.instance }} is older than 500 ms'
      - alert: NetquorumCallsRefused
        expr: >
          sum by (job) (rate(netquorum_api_requests_total{outcome=~"OVERLOADED|NO_QUORUM|STALE_VIEW|OUTCOME_UNKNOWN"}[5m]))
          / sum by (job) (rate(netquorum_api_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Over 1% of the calls fail for overload, a missing quorum or a stale view'
