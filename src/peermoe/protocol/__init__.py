"""Messages between the coordinator and clinics, and the reports of the HTTP API."""
