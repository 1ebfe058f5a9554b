"""Scans, floods, beacons and changes, found against a baseline."""
