"""R120: the choice of a range's first column selects one address for the range. `--control`: first,last."""

from lib import CONTROL, main, short_lists

ROW = "lab,10.0.0.0,10.0.0.255\n"
LISTS = [
    (f"name,ip,end_ip\n{ROW}", "ip", "10.0.0.70"),
    (f"name,network,last_address\n{ROW}", "network", "10.0.0.70"),
    (f"name,start_ip,until\n{ROW}", "start_ip", "10.0.0.70"),
    ("Name,IPv4 address,Last IP\nweb,10.0.1.1,\npool,10.0.0.10,10.0.0.99\n", "IPv4 address", "10.0.0.70"),
    # With no choice these two are refused, with the advice to choose a column.
    ("10.0.0.64,10.0.0.127,lab\n10.0.1.128,10.0.1.191,office\n", "1", "10.0.0.70"),
    ("10.0.0.0,10.0.0.255,10.0.0.1,lab\n10.0.1.0,10.0.1.255,10.0.1.1,office\n", "1", "10.0.0.70"),
]
SOUND = [(f"name,first,last\n{ROW}", "first", "10.0.0.70")]

main(lambda folder: short_lists(folder, SOUND if CONTROL else LISTS))
