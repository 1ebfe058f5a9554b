# R184: A sound tap's nights are quiet

- **Found by** a developer, from a tester's leads.
- **How it showed:** An office's tap, silent at night, was quiet every night beside a tap that is busy all day. On a first day, so was a lone one that heard strays at night.
- **Cause:** `quiet_taps` expected a tap's ordinary hour whenever another tap was heard. Three hours of strays made a first day longer, even before its first traffic.
- **Fix:** `tap_profile` in `analysis/hunt/ordinary.py` expects little in an hour that was low on all of a tap's earlier days. That takes two days, or one with three hours of strays, since one day's silence may have been a fault. A first day that begins with three hours of strays has only its hours of traffic judged.
- **Cost:** A fault in the same hours of all those days passes for a night. Beside a tap that is busy all day, an office's first night is still reported, and its second if it is silent.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` and `test_exactly_a_tap_s_lost_hours_are_quiet_among_strays_and_floods` in `tests/analysis/test_dead_tap.py`.
