# R174: Stray packets make or hide a quiet tap

- **Found by** a developer, from a tester's lead.
- **How it showed:** A first day with hours 9 to 13 had no finding. With one packet in hour 23, every tap was quiet from hour 14. A tap that died after two hours was not reported once it had heard three strays. A network that is silent every night was quiet every day, against the manual.
- **Cause:** `quiet_taps` took any hour with a packet for part of the day, and for part of a tap's usual traffic. In an hour with no tap heard, it expected each tap's busy hour.
- **Fix:** It leaves out hours of strays ([R162](R162.md) has the rule). Three such hours still lengthen the day, since they show that the taps went on listening. In an hour with no tap heard, no more is expected than the latest earlier day had.
- **Cost:** If all taps were down at the same hours the day before, those hours are not reported again, unless a tap is absent all day.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` in `tests/analysis/test_dead_tap.py`.
