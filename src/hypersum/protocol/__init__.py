"""The typed calls, settings, placement and TLS that clients and nodes share."""
