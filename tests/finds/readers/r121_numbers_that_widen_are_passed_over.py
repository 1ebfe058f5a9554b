"""R121: a column of lengths, sizes or last octets is passed over. `--control`: the headings of R111."""

from lib import CONTROL, main, short_lists

LISTS = [
    "Subnet,Mask bit count\n10.0.0.0,24\n10.0.1.0,24\n",
    "Network,VLAN Subnet\n10.0.0.0,24\n10.0.1.0,24\n",
    "Subnet,Size\n10.0.0.0,/24 (256)\n10.0.1.0,/25 (128)\n",
    "Network,Usable\n10.0.0.0,62\n10.0.0.64,62\n10.0.0.128,30\n",
    "Network,count\n10.0.0.0,64\n10.0.0.64,64\n10.0.0.128,32\n",
    "Name,From IP,To\nlab,10.0.0.10,50\n",
    "Name,Guest Start IP,Guest End IP\nlab,10.0.0.10,50\n",
]
SOUND = ["network,vlan_prefix\n10.0.0.0,24\n", "guest_start,guest_end\n10.0.0.10,50\n"]

main(lambda folder: short_lists(folder, [(text, "", "10.0.0.20") for text in (SOUND if CONTROL else LISTS)]))
