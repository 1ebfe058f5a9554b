"""Schedules and runs the rounds that add a day's receipts to its matrix."""
