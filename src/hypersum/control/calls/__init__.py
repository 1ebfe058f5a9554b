"""The coordinator's answers to calls about days, taps and tokens."""
