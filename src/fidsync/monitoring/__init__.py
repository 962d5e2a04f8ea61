"""Status, metrics, alerts, the dashboard and structured logs."""
