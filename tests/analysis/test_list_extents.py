"""How far a list's entry reaches: one host, its network, or a range."""

import pytest

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.labels import Labels
from hypersum.errors import HypersumError
from tests.analysis.test_lists import read

ENDS = "\n10.0.0.5,10.0.0.9\n10.0.1.5,10.0.1.9\n"
NAMED_HOSTS = "10.0.0.5 web\n10.0.0.6 db\n10.0.0.7 mail\n"


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        ("host,ip,prefix\nweb,10.0.0.5,24\ndb,10.0.1.7,24\n", "", "10.0.0.5 10.0.1.7"),
        ("Hostname,IP,Netmask,Gateway\nweb,10.0.0.5,255.255.255.0,10.0.0.1\n", ":IP", "10.0.0.5"),
        ("device,ip,prefix\na,10.0.0.4,31\nb,2001:db8::5,64\n", "", "10.0.0.4 2001:db8::5"),
        ("host,prefix\n10.0.0.5,24\n", "", "10.0.0.5"),
        ("device,ip,prefix\nfw,10.0.0.0,24\n", "", "10.0.0.0/24"),
        ("device,network,prefix\nfw,10.0.0.5,24\n", "", "10.0.0.0/24"),
        ("ip,prefix\n10.0.0.5,32\n10.0.1.7/24,24\n", "", "10.0.0.5 10.0.1.0/24"),
    ],
)
def test_an_inventory_selects_its_hosts_and_not_their_subnets(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "column"),
    [
        ("ip,prefix\n10.0.0.0,24\n10.0.1.7,24\n", ""),
        ("# ip,prefix_length\n10.1.0.0,24\n10.2.0.1,24\n", ""),
        ("lab,10.0.0.0,/24\nweb,10.0.1.5,/24\n", ""),
        ("src,dst,src_mask,dst_mask\n10.1.0.0,10.2.0.0,16,24\n10.1.0.7,10.2.0.9,16,24\n", ":dst"),
    ],
)
def test_a_host_with_a_length_is_refused_if_no_heading_says_which_is_meant(tmp_path, data, column):
    with pytest.raises(HypersumError, match=r"line [23]: .*one host or its network"):
        read(tmp_path, data, column)


@pytest.mark.parametrize(
    "header",
    [
        "ip_from,ip_to",
        "ipFrom,ipTo",
        "x_start,x_end",
        "labstart,labend",
        "# a_start,a_end",
    ],
)
def test_headings_that_differ_only_in_start_and_end_make_a_range(tmp_path, header):
    assert read(tmp_path, header + ENDS) == Addresses.parse(["10.0.0.5-9", "10.0.1.5-9"])


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        ("name,guest_start,guest_end\na,10.0.0.50,10.0.0.99\n", ":2", "10.0.0.50-99"),
        ("from,to,cc\n10.0.0.0,10.0.0.255,NZ\n10.0.1.5,10.0.1.9,AU\n", "", "10.0.0.0/24 10.0.1.5-9"),
        ("ip_from,ip_to,packets\n10.0.0.5,10.0.0.9,3\n", ":ip_from", "10.0.0.5"),
        ('# A feed\n{"start": "10.0.0.5", "end": "10.0.0.9"}\n{"records": 1}\n', "", "10.0.0.5-9"),
        ('// A feed\n\n{"first": "10.0.0.5",\n"last": "10.0.0.9"}\n', "", "10.0.0.5-9"),
        ("10.0.0.0 lab /24\n", "", "10.0.0.0/24"),
        ("10.0.0.16 (30)\n10.0.0.5 (12)\n10.0.0.9 (7)\n", "", "10.0.0.16 10.0.0.5 10.0.0.9"),
        ("ip,name\n10.0.0.7 [24],web\n", "", "10.0.0.7"),
        ('[["10.0.0.5", "192.0.2.1"], ["10.0.0.6", "192.0.2.1"]]', "", "10.0.0.5-6 192.0.2.1"),
    ],
)
def test_what_is_in_no_doubt_is_read(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "message"),
    [
        *((f"10.0.0.0 {n}\n", "may be prefix lengths") for n in ("[24]", "(24)", "24bit", "len=24", "\\24")),
        (NAMED_HOSTS + "10.0.1.0 [24]\n", "line 4: .*may be prefix lengths"),
        (NAMED_HOSTS + "10.0.1.0 24\n", "line 4: .*may be prefix lengths"),
        ("10.0.0.0 mask=255.255.255.0\n", "may be a length or a mask"),
        ("net,name\n10.0.0.0 [24],lab\n", r"line 2: '\[24\]'"),
        ('{"10.0.0.0": 24}', "may be prefix lengths"),
        ('[["10.0.0.5", "10.0.0.9"]]', "may be a range"),
        ('{"blocked": [["10.0.0.5", "10.0.0.9"], ["10.0.0.7", "10.0.0.20"]]}', "may be a range"),
        ('{"lab": ["10.0.0.0", "10.0.0.127"]}', "may be a range"),
        ("10.0.0.5,10.0.0.9\n10.0.0.7,10.0.0.20\n", "may be a range"),
        ("10.0.0.255\t10.0.0.0\n10.0.1.127\t10.0.1.0\n", "may be a range"),
        ("10.0.0.1; 10.9.0.1\n; 10.9.0.2\n", "line 2: the semicolon"),
        ("network,prefix_length\n10.0.0.0,24\n10.0.1.0,n/a\n", "line 3: 10.0.1.0 has no length"),
        ("tunnel_start,tunnel_end" + ENDS, "ends of ranges"),
        ("from_ip,to_ip" + ENDS, "may be a range"),
        ("ip_from,ip_to,packets\n10.0.0.5,10.0.0.9,3\n", "may be a range"),
        ("ip_from,ip_to\n10.0.0.9,10.0.0.5\n", "may be a range"),
        ("guest_from,guest_to" + ENDS, "may be a range"),
    ],
)
def test_what_may_reach_further_than_one_address_is_refused(tmp_path, data, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data)


def test_a_row_that_is_pasted_without_its_line_break_is_not_taken_for_two_hosts():
    assert Addresses.parse(["10.0.0.0\t10.0.0.255"]) == Addresses.parse(["10.0.0.0/24"])
    for row in "10.0.0.0,10.0.2.255", "10.0.0.0 10.0.0.255", "10.0.0.128; 10.0.0.191":
        with pytest.raises(HypersumError, match="may be a range"):
            Addresses.parse([row])
    for hosts in "10.0.0.4,10.0.0.7", "10.0.0.0/32,10.0.0.255", "0.0.0.0,255.255.255.255":
        assert Addresses.parse([hosts]) == Addresses.parse(hosts.split(","))


@pytest.mark.parametrize(
    ("table", "label"),
    [
        ("prefix,name\n10.0.0.0/24,#ops\n", "#ops"),
        ("prefix,vlan,name\n10.0.0.0/24,7,# 1 lab\n", "# 1 lab"),
        ('10.0.0.0/24,"#ops"\n', "#ops"),
        ('name,prefix\n"#ops",10.0.0.0/24\n', "#ops"),
        ("10.0.0.0/24,lab,# old\n#10.0.0.1,web\n", "lab"),
    ],
)
def test_a_label_may_start_with_a_hash(tmp_path, table, label):
    (path := tmp_path / "names").write_text(table)
    assert Labels([path]).of("10.0.0.1") == label


def test_a_first_cell_that_may_be_a_label_or_a_remark_is_refused(tmp_path):
    (path := tmp_path / "names").write_text("name,prefix\nlab,10.0.1.0/24\n#ops,10.0.0.0/24\n")
    with pytest.raises(HypersumError, match="line 3: #ops may be a cell"):
        Labels([path])
