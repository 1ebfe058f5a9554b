"""R223: a blank cell in an aligned table still moves the others. The control fills it."""

from lib import CONTROL, try_files


def cell(text):
    return text if CONTROL else " " * len(text)


VLANS = f"""prefix       name           vlan
10.0.0.2/32  lab            300
10.0.0.1/32  Guest network  {cell("400")}
"""
SITES = f"""prefix       site   name
10.0.0.2/32  Paris  lab
10.0.0.1/32  {cell("Paris")}  Guest network
"""
RULES = f"""rule  src        dst       gateway
web   192.0.2.1  10.0.0.1  10.0.1.1
{cell("ssh")}   192.0.2.2  10.0.0.2  10.0.1.2
"""
GUEST = ["Guest network"]
try_files([(VLANS, "labels", GUEST), (SITES, "labels", GUEST), (RULES, ":dst", ["10.0.0.1", "10.0.0.2"])])
