"""R221: sound tables are refused for the words at a row's end. The control has no such words."""

from lib import CONTROL, hosts, try_files


def more(text):
    return "" if CONTROL else text


IPTABLES = f"""Chain INPUT (policy ACCEPT)
target     prot opt source               destination
DROP       all  --  10.0.0.1             0.0.0.0/0
DROP       tcp  --  10.0.0.2             0.0.0.0/0{more("            tcp dpt:22")}
"""
WIRESHARK = f"""No.     Time           Source                Destination           Protocol Length Info
      1 0.000000       10.0.0.1              192.0.2.1             DNS      74     Standard{more(" query")}
"""
POWERSHELL = f"""IPAddress Name  Description
--------- ----  -----------
10.0.0.1  nas   File{more(" server")}
10.0.0.2  web01 Shop
"""
cases = [
    (IPTABLES, ":source", hosts(1, 2)),
    (WIRESHARK, ":Source", hosts(1, 1)),
    (POWERSHELL, "labels", ["nas"]),
    (f"ip hostname aliases\n10.0.0.1 nas files{more(' backup')}\n", "labels", ["nas"]),
    (f"Source Indicator Last_Update\nabuse 10.0.0.1 2027-01-04{more(' 10:00')}\n", "", hosts(1, 1)),
]
try_files(cases, may_refuse=False)
