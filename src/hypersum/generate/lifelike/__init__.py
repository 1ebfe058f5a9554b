"""The lifelike profile: offices whose hosts reply, keep working hours and have habits, and incidents.

`site.py` says who exists, `routine.py` what they do on any day, and `incidents.py` what goes wrong. Those
give `talks.py`'s tables of conversations, five minutes of one tap at a time, which `packets.py` turns into
records. `day.py` writes the files and the truth.
"""
