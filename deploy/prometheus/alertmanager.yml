# One notification for each incident: a lost pod's faults and blind switches share the label `incident`.
# Point hopcheck here with: hopcheck alerts --webhook http://ALERTMANAGER:9093/api/v2/alerts
route:
  receiver: on-call
  group_by: [cluster, alertname]
  # An alert that is older than this, as hopcheck's are by default, is sent at once. Those that join its
  # incident later update the same group. Another incident waits for no earlier one.
  group_wait: 5s
  group_interval: 5m
  repeat_interval: 4h
  routes:
    # To route by your own labels, add routes inside this one, with matchers like `site = "ams"`.
    - matchers: ['incident != ""']
      group_by: [cluster, incident]

receivers:
  # For a title, use {{ or .CommonAnnotations.incident .CommonAnnotations.summary .GroupLabels.alertname }}.
  - name: on-call
    webhook_configs:
      - url: http://127.0.0.1:5001/replace-with-your-pager
