"""R161: a remark with a comma is taken for a list's headings. `--control` leaves the remarks out."""

from lib import CONTROL, main

LISTS = [
    ("# Scanner IP list, from the SOC\n10.0.0.7, 10.0.0.9\n10.0.1.3\n", 3, False),
    ("# Blocked IP ranges, updated daily\n10.0.0.0,10.0.0.255\n10.0.1.0,10.0.1.255\n", 512, False),
    ("# Scanner IP list, from the SOC\n10.0.0.1,web\n10.0.0.2,also 10.0.0.3\n", 3, True),
    ("# Internal IP list, by VLAN id\n10.0.0.0,24\n10.0.1.0,24\n", 512, True),
]

main([(text.partition("\n")[2] if CONTROL else text, *rest) for text, *rest in LISTS])
