"""R200: where rows have a cell more than their headings, the next column is read. The control heads it."""

from lib import CONTROL, hosts, try_files

ROW = "row" if CONTROL else ""
TAB, COMMA = ("row\t", "row,") if CONTROL else ("", "")
TIME = "date time" if CONTROL else "time"
try_files(
    [
        # R's write.table, and pandas' to_string.
        (f'{TAB}"src"\t"dst"\t"packets"\n"1"\t"10.0.1.7"\t"10.0.0.1"\t500\n', ":dst", hosts(1, 1)),
        (f"{ROW:3}     src       dst  packets\n0  10.0.1.7  10.0.0.1      500\n", ":dst", hosts(1, 1)),
        # A space inside a cell, as in any date with its time.
        (f"{TIME:20} src       dst\n2027-01-04 10:00:00  10.0.1.7  10.0.0.1\n", ":dst", hosts(1, 1)),
        (f"{COMMA}network,prefix_length,vlan\n0,10.0.0.0,24,100\n", "", hosts(0, 255)),
        (f'{TAB}"ip"\t"site"\t"name"\n"1"\t"10.0.0.1"\t"Paris"\t"lab"\n', "labels", ["lab"]),
    ]
)
