"""A cell is read by its own heading, key or name, or the list is refused."""

import json

import pytest

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.labels import Labels
from hypersum.errors import HypersumError
from tests.analysis.test_list_rules import selected
from tests.analysis.test_lists import read


def label(tmp_path, text):
    (path := tmp_path / "names").write_text(text)
    return Labels([path]).of("10.0.0.1")


@pytest.mark.parametrize(
    ("text", "column"),
    [
        ('"src"\t"dst"\t"packets"\n"1"\t"10.0.1.7"\t"10.0.0.1"\t500\n', ":dst"),
        ("        src       dst  packets\n0  10.0.1.7  10.0.0.1      500\n", ":dst"),
        ("time src dst\n2027-01-04 10:00:00 10.0.1.7 10.0.0.1\n", ":dst"),
        ("network,prefix_length,vlan\n0,10.0.0.0,24,100\n", ""),
        ("time\t\tsrc\t\tdst\n10:00:00\t10.0.0.1\t10.0.1.7\n", ":src"),
        ("time\tsrc\tdst\n10:00\t\t10.0.1.7\t10.0.0.1\n", ":dst"),
        ("rule  src       dst\nweb   10.0.1.8  10.0.0.1\n      192.0.2.7  10.0.0.2\n", ":src"),
        ("rule  src        dst       gateway\n      192.0.2.2  10.0.0.2  10.0.1.2\n", ":dst"),
        ("src        dst       gateway\n192.0.2.2            10.0.1.2\n", ":dst"),
        ("dst,src\n,10.0.1.7\n", ":dst"),
        ("dst       src\n          10.0.1.7\n10.0.0.1  10.0.1.8\n", ":dst"),
    ],
)
def test_a_row_that_may_have_moved_under_its_headings_is_refused(tmp_path, text, column):
    with pytest.raises(HypersumError, match=r"line [23]: .*not be under their headings"):
        read(tmp_path, text, column)


@pytest.mark.parametrize(
    ("text", "column"),
    [
        ("time                 src       dst\n2027-01-04 10:00:00  10.0.1.7  10.0.0.1\n", "dst"),
        ("rule     src       dst\nweb      10.0.1.8  10.0.0.1\nold web  10.0.1.7  10.0.0.1\n", "dst"),
        ("src dst note\n10.0.1.7 10.0.0.1 seen twice today\n10.0.1.8 10.0.0.1\n", "dst"),
        ("src,dst,note\n10.0.0.1,10.0.1.7,slow, then fast\n", "src"),
        ("src,dst\n10.0.1.7,10.0.0.1,,\n", "dst"),
        ("src\t\tdst\n10.0.1.7\t\t10.0.0.1\n", "dst"),
        ("\tsrc\tdst\n0\t10.0.1.7\t10.0.0.1\n", "dst"),
        ("src,dst\n0,192.0.2.7,10.0.0.1\n", "3"),
        ("ip,hits\n0,10.0.0.1,5\n", None),
        ("name network prefix_length note\nlab 10.0.0.1 32 on loan\n", None),
        ("src       dst        note\n10.0.0.1 10.0.1.2    slow  scan\n", "src"),
        ("src                dst\n10.0.0.1 10.0.1.2  slow\n", "src"),
        ("prot opt source    destination\ntcp  --  10.0.0.1  0.0.0.0/0    tcp dpt:22\n", "source"),
        ("No.   Source    Destination Info\n    1 10.0.0.1  192.0.2.1   Standard query\n", "Source"),
        ("Source Indicator Last_Update\nabuse 10.0.0.1 2027-01-04 10:00\n", None),
        ("host,target,vendor\na,10.0.0.1,Cisco, Inc\n", None),
        ("IP\t\tName\n10.0.0.1\tlab\n", "IP"),
        ("src  dst  packets\n10.0.1.7  10.0.0.1  5\n", "dst"),
    ],
)
def test_a_row_whose_cell_is_sure_is_read_whatever_its_width(text, column):
    assert selected(text, column) == Addresses.parse(["10.0.0.1"])


@pytest.mark.parametrize(
    "text",
    [
        '"ip"\t"site"\t"name"\n"1"\t"10.0.0.1"\t"Paris"\t"lab"\n',
        "prefix site name\n10.0.0.0/24 New York lab\n",
        "prefix name vlan\n10.0.0.0/24 Guest network 100\n",
        "prefix\t\tname\towner\n10.0.0.0/24\tlab\tBob\n",
        "prefix\tname\towner\n10.0.0.1\t\tlab\tBob\n10.0.1.0/24\tweb\tAnn\n",
        "prefix       name           vlan\n10.0.0.1/32  Guest network\n",
        "prefix       site   name\n10.0.0.1/32         Guest network\n",
        "prefix       site   name\n10.0.0.1/32  Paris Guest  network\n",
        "       ip name       note\n10.0.0.1   lab slow  scan\n",
        "name  ip\nGuest network  10.0.0.1\n",
        "ip name\n0 10.0.0.1 lab\n",
        "ip time name\n10.0.0.1 2027-01-04 10:00 lab\n",
    ],
)
def test_a_label_that_may_be_another_column_s_is_refused(tmp_path, text):
    with pytest.raises(HypersumError, match=r"line 2: .*not be under their headings"):
        label(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "prefix       name           vlan\n10.0.0.0/24  Guest network  100\n",
        "prefix       site      name\n10.0.0.0/24  New York  Guest network\n",
        "prefix vlan name\n10.0.0.0/24 100 Guest network\n",
        "prefix,name,note\n10.0.0.0/24,Guest network,slow, then fast\n",
        "127.0.0.1\tlocalhost\n10.0.0.1 Guest network\n10.0.0.2 printer\n",
        "prefix,name\n10.0.1.0/24,web\n10.0.2.0/24,mail\n10.0.0.0/24;Guest network\n",
        "IP        Description\n10.0.0.1 Guest  network\n",
        "IP                 Description\n10.0.0.1 Guest network\n",
        "prefix       name           hosts\n10.0.0.0/24  Guest network      7\n",
    ],
)
def test_a_label_is_whole_however_its_line_is_spaced(tmp_path, text):
    assert label(tmp_path, text) == "Guest network"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R242: a blank leaves no trace between spaces")
def test_a_blank_cell_moves_no_other_in_a_table_that_is_not_lined_up_on_the_left():
    text = "     dst       src   gateway\n          10.0.0.1  10.0.1.7\n"
    assert selected(text, "src") in (None, Addresses.parse(["10.0.0.1"]))


def test_a_label_that_is_lined_up_under_its_heading_may_have_text_after_it(tmp_path):
    text = "IPAddress Name  Description\n--------- ----  -----------\n10.0.0.1  nas   File server\n"
    assert label(tmp_path, text) == "nas"


@pytest.mark.parametrize(
    "document",
    [
        {"src_endpoint": {"ip": "10.0.0.1"}, "dst_endpoint": {"ip": "10.0.1.7"}},
        {"attacker": {"ip": "10.0.0.1"}, "victim": {"ip": "10.0.1.7"}},
        {"ip": "10.0.0.1", "flow": {"ip": "10.0.1.7"}},
        {"events": [{"source": {"ip": "10.0.0.1"}, "destination": {"ip": "10.0.1.7"}}]},
    ],
)
def test_a_chosen_key_that_names_both_ends_is_refused(tmp_path, document):
    with pytest.raises(HypersumError, match="line 1: 'ip' has another address under"):
        read(tmp_path, json.dumps(document), ":ip")


@pytest.mark.parametrize(
    "document",
    [
        {"web": {"ip": "10.0.0.1"}, "db": {"ip": "10.0.0.2"}},
        {"ip": "10.0.0.1", "guests": [{"ip": "10.0.0.2"}]},
        [{"ip": "10.0.0.1", "flow": {"ip": "10.0.0.1"}}, {"ip": "10.0.0.2"}],
        [{"ip": "10.0.0.1", "flow": {"ip": "10.0.0.1:443"}}, {"ip": "10.0.0.2"}],
    ],
)
def test_a_chosen_key_is_read_in_every_row(document):
    assert selected(json.dumps(document), "ip") == Addresses.parse(["10.0.0.1-2"])


@pytest.mark.parametrize(
    "text",
    [
        "StartRange : 10.0.0.5\nEndRange   : 10.0.0.50\n",
        "first = 10.0.0.5\nlast  = 10.0.0.50\n",
        "Start Address,10.0.0.5\nEnd Address,10.0.0.50\n",
        "end: 10.0.0.50\nstart: 10.0.0.5\n",
        "setting,address\ndhcp_start,10.0.0.5\ndhcp_end,10.0.0.50\n",
        '[{"field": "end_ip", "value": "10.0.0.50"}, {"field": "start_ip", "value": "10.0.0.5"}]',
        "network: 10.0.0.0\nnetmask: 255.255.255.0\n",
        '[[{"field": "start_ip", "value": "10.0.0.5"}, {"field": "end_ip", "value": "10.0.0.50"}]]',
        '[{"value": "10.0.0.5", "field": "start_ip"}, {"value": "10.0.0.50", "field": "end_ip"}]',
    ],
)
def test_a_record_with_a_field_on_each_line_is_refused(tmp_path, text):
    with pytest.raises(HypersumError, match=r"line \d: .*how far another row's address reaches"):
        read(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "low,10.0.0.5\nhigh,10.0.0.9\n",
        "start,10.0.0.5\nstop,10.0.0.5\nstart,10.0.0.9\n",
        "username,framedipaddress,acctstatustype\nann,10.0.0.5,Start\nbob,10.0.0.9,Stop\n",
        '{"ip": "10.0.0.5", "event": "Start"}\n{"ip": "10.0.0.9", "event": "Stop"}\n',
    ],
)
def test_severities_and_events_are_no_ends(text):
    assert selected(text) == Addresses.parse(["10.0.0.5", "10.0.0.9"])


@pytest.mark.parametrize("second", ["10.0.0.255", 24])
@pytest.mark.parametrize("key", ["stringValue", "v", "value"])
def test_wrapped_cells_are_read_as_bare_ones(key, second):
    row = ["10.0.0.0", second]
    wrapped, bare = (json.dumps({"records": [own]}) for own in ([{key: cell} for cell in row], row))
    for name in "f", "Data":
        assert selected(json.dumps({"rows": [{name: [{key: cell} for cell in row]}]})) == selected(bare)
    assert selected(wrapped) == selected(bare) == (None if second == 24 else Addresses.parse(["10.0.0.0/24"]))


def test_what_stands_after_a_lined_up_label_need_not_be_lined_up(tmp_path):
    header = "MAC                IP        hostname  valid until          manufacturer\n"
    row = "00:11:22:33:44:55  10.0.0.1  web       2027-01-04 10:00:00  Dell Inc.\n"
    assert label(tmp_path, header + row) == "web"


@pytest.mark.parametrize("name", ['Lab "A"', '"Zeus" file server', '"A" or "B"', '"Lab A"'])
def test_a_lined_up_label_loses_only_quotes_that_enclose_it(tmp_path, name):
    expected = "Lab A" if name == '"Lab A"' else name
    assert label(tmp_path, f"IP          Name\n10.0.0.1    {name}\n") == expected
