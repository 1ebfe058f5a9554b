"""What may say how far an entry reaches is applied or stops the command, wherever and however it stands."""

import json
from itertools import product

import pytest

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.labels import Labels
from hypersum.errors import HypersumError
from tests.analysis.test_list_rules import selected
from tests.analysis.test_lists import read

NET = "10.0.0.0/24"
TABLES = [
    (["Name of site", "Prefix length", "Network"], ["office", "24", "10.0.0.0"], NET),
    (["Prefix length", "IP address", "Date last seen"], ["24", "10.0.0.0", "May"], NET),
    (["Name", "Length", "Network"], ["office", "24", "10.0.0.0"], NET),
    (["Maske", "IP"], ["24", "10.0.0.0"], NET),
    (["Network", "Number of addresses"], ["10.0.0.0", "100"], "10.0.0.0-99"),
    (["network", "prefix_length"], ["10.0.0.1", "24"], NET),
    (["First IP", "Last IP"], ["10.0.0.5", "10.0.0.9"], "10.0.0.5-9"),
    (["Address of the pool", "End"], ["10.0.0.10", "50"], "10.0.0.10-50"),
]


@pytest.mark.parametrize(("names", "row", "meant"), TABLES)
def test_headings_in_a_remark_are_applied_or_refused(names, row, meant):
    aboves = ["", "Site inventory,,2026-12-01\n", "# ip,hits\n", "# ip,hits\n10.9.0.7,5\n"]
    marks, gaps = ["#", "# ", "// ", "; ", "## ", "# Format: "], ["", "\n", "# -----\n", "# By hand, daily\n"]
    widths = [([], []), (["Comment"], []), ([], ["upstairs"])]
    for above, mark, gap, (more, wider), comma in product(
        aboves, marks, gaps, widths, [",", ", ", "\t", "  "]
    ):
        text = (
            f"{above.replace(',', comma)}{mark}{comma.join(names + more)}\n{gap}{comma.join(row + wider)}\n"
        )
        assert selected(text) in (None, Addresses.parse([meant, *["10.9.0.7"] * ("10.9" in above)])), text


def test_the_refusal_names_the_remark(tmp_path):
    with pytest.raises(HypersumError, match=r"line 3: this remark may be headings.*without its mark"):
        read(tmp_path, "# ip,hits\n10.0.0.7,5\n# network,prefix_length\n10.0.1.1,24\n")


@pytest.mark.parametrize(
    ("text", "column", "meant"),
    [
        ("# Name of site, Prefix length, Network\noffice, 32, 10.0.0.7\n", None, "10.0.0.7"),
        ("# Name of site, Prefix length, Network\noffice, 24, 10.0.0.0\n", "Network", NET),
        ("// Name,Length,Network\noffice,24,10.0.0.0\n", None, NET),
        ("# ip,hits\n10.0.0.7,5\n# ip,packets\n10.0.0.8,29\n", None, "10.0.0.7-8"),
        ("#,Name,IP\n1,web,10.0.0.5\n#,Owner,IP\n1,ann,10.0.0.6\n", None, "10.0.0.5-6"),
        ("# IP addresses to block\n10.0.0.5 80\n# Block by prefix\n10.0.0.6 443\n", None, "10.0.0.5-6"),
        ("# Not by range\n10.0.0.5 web server\n", None, "10.0.0.5"),
        ("# Scanner IP list, with their ports\n10.0.0.5,80\n", None, "10.0.0.5"),
        ("IP,Port range,Range\n10.0.0.7,10-50,-\n", None, "10.0.0.7"),
        ("IP,Rack,Score\n10.0.0.7,3/8,7.5/15\n", None, "10.0.0.7"),
        ('[{"ip": "10.0.0.7", "cpe": ["cpe:/o:microsoft:windows_10::~~~~x64~"]}]', None, "10.0.0.7"),
        (
            '{"meta": {"size": 20, "end": 40}, "tags": ["high", "scan"], "ips": ["10.0.0.8"]}',
            None,
            "10.0.0.8",
        ),
        ('{"columns": ["ip", "hits"], "data": [["10.0.0.7", 5]]}', None, "10.0.0.7"),
        ('[["first", "last"], ["10.0.0.0", "10.0.0.255"]]', None, NET),
        ('[{"network": {"S": "10.0.0.0"}, "prefix_length": {"N": "24"}}]', None, NET),
    ],
)
def test_what_has_one_meaning_is_read(text, column, meant):
    assert selected(text, column) == Addresses.parse([meant])


WRAPS = [
    *(lambda value: value, lambda value: [value], lambda value: [[value]], lambda value: {"0": value}),
    *(lambda value: {"S": str(value)}, lambda value: {"type": "plain", "value": value}),
]


@pytest.mark.parametrize(
    ("key", "extent"),
    [("prefix_length", 24), ("netmask", "255.255.255.0"), ("size", 256), ("end", 255), ("range", "0-255")],
)
def test_json_loses_no_extent_however_it_is_wrapped(key, extent):
    documents = [{"ip": own("10.0.0.0"), key: other(extent)} for own, other in product(WRAPS, WRAPS)]
    documents += [{"10.0.0.0": {key: wrap(extent)}} for wrap in WRAPS]
    names, row = ["name", key, "ip"], ["office", extent, "10.0.0.0"]
    documents += [
        {"values": [names, row]},
        {"columns": names, "data": [row]},
        {"columns": [{"name": name, "type": "string"} for name in names], "rows": [row]},
    ]
    for text in map(json.dumps, documents):
        assert selected(text) in (None, Addresses.parse([NET])), text


@pytest.mark.parametrize(
    "text",
    [
        '{"ip": ["10.0.0.0", "10.0.1.0"], "prefix_length": [24, 25]}',
        '{"net": {"ip": "10.0.0.0"}, "options": {"prefix_length": 24}}',
        '[{"Key": "ip", "Value": "10.0.0.0"}, {"Key": "prefix_length", "Value": "24"}]',
        '[["ip", "10.0.0.0"], ["prefix_length", 24]]',
        '["name", "prefix_length", "ip"]\n["office", 24, "10.0.0.0"]',
        *(
            f"IP,{name}\n10.0.0.0,{cell}\n"
            for name in ("Range", "Teil")
            for cell in ('"10-50,60-70"', "10..50")
        ),
        *(
            f"IP,{name}\n10.0.0.0,{cell}\n"
            for name in ("Range", "Guest ranges")
            for cell in ("Oct-50", "all")
        ),
        *(f"IP,End\n10.0.0.10,{cell}\n" for cell in ("x.x.x.50", '"50, 70"')),
        "10.0.0.1 bis 20\n",
    ],
)
def test_an_extent_that_is_not_understood_is_refused(tmp_path, text):
    with pytest.raises(HypersumError, match=r"line \d: "):
        read(tmp_path, text)


def test_a_later_remark_does_not_end_the_doubt_about_the_first():
    text = "# Name of site, Length, IP\nweb, 32, 10.0.1.7\n# Printers, desks, hosts\nlab, 24, 10.0.0.0\n"
    assert selected(text) is None


HOSTS = [f"10.0.0.{n}" for n in range(1, 200, 7)]


@pytest.mark.parametrize(
    ("remark", "rests"),
    [
        ("One IP, CIDR, or range per line", [",ssh", ",22", ",443,tcp", "\t3"]),
        ("Compiled from several sources, free to use", [",ssh", ",100", "\t3"]),
        ("Compiled from several sources, last updated today", [",ssh", "\t3"]),
        ("Takes IP, CIDR, range", [",ssh", ",ssh,tcp"]),
        ("Scanners (e.g. 192.0.2.1), with their ports", [",ssh", ",22"]),
        ("spam, phishing", [",ssh", ",250"]),
        ("old.example.com,250", [",250"]),
        ("Adresse,Dienst", [",ssh", ",443", ",3"]),
    ],
)
def test_a_sentence_stops_no_ordinary_list(remark, rests):
    for rest, at in product(rests, [0, 5]):
        lines = [host + rest for host in HOSTS]
        lines.insert(at, f"# {remark}")
        assert selected("\n".join(lines)) == Addresses.parse(HOSTS), (rest, at)


@pytest.mark.parametrize(
    "about",
    [
        *({"range": span} for span in ("24h", "last 7 days", "2027-01-01/2027-01-02", ["1h", "24h"])),
        {"types": ["ip", "cidr"], "count": 29},
        {"types": [{"type": "ip"}, {"type": "cidr"}]},
        {"sort": ["from", "to"], "total": 29, "server": {"name": "feed"}},
    ],
)
def test_a_key_beside_the_entries_stops_no_ordinary_list(about):
    for name, items in product(["ips", "data"], [HOSTS, [{"ip": host, "hits": 3} for host in HOSTS]]):
        assert selected(json.dumps(about | {name: items})) == Addresses.parse(HOSTS), name


@pytest.mark.parametrize(
    ("text", "meant"),
    [
        ("# Name,Length,Network (e.g. 192.0.2.0)\noffice,24,10.0.0.0\n", NET),
        ("# Name, Length, Network, e.g. 192.0.2.0\noffice,24,10.0.0.0\n", NET),
        ("# Name;Laenge;Netz\noffice;24;10.0.0.0\n", NET),
        ("# Name, Laenge, Netz\noffice, 24, 10.0.0.0\n", NET),
        ("# Name, Length, or else Network\noffice, 24, 10.0.0.0\n", NET),
        ("# Network, prefix length, or mask\n10.0.0.1, 24\n", NET),
        ("# Name of site, IP, Range, Comment\nlab, 10.0.0.0, all\n", NET),
        ("# Name of site, IP, Range, Comment\nlab, 10.0.0.10, Oct-50\n", "10.0.0.10-50"),
        ("# Pool from this IP, Pool to this IP\n10.0.0.10, 50\n", "10.0.0.10-50"),
        ("# From this address, up to this one\n10.0.0.10, 50\n", "10.0.0.10-50"),
        ('{"ips": ["10.0.0.0"], "range": "0 to 255"}', NET),
        ('{"ips": ["10.0.0.0"], "range": "all"}', NET),
        ('{"ip": "10.0.0.0", "options": [["prefix_length", 24]]}', NET),
        ('{"columns": ["ip", "cidr"], "data": [["10.0.0.0"], [24]]}', NET),
        ('{"columns": ["cidr", "ip"], "data": [{"0": 24, "1": "10.0.0.0"}]}', NET),
        ('{"columns": ["cidr", "ip", "note"], "data": [[24, "10.0.0.0"]]}', NET),
    ],
)
def test_a_doubt_that_its_rows_bear_out_loses_nothing(text, meant):
    assert selected(text) in (None, Addresses.parse([meant]))


@pytest.mark.parametrize(
    ("row", "meant"),
    [
        ({"ip_from": "10.0.0.5", "ip_to": "10.0.0.20"}, "10.0.0.5-20"),
        ({"base": "10.0.0.0", "length": "24"}, NET),
        ({"network": "10.0.0.0", "prefix_length": "24"}, NET),
        ({"ip": "10.0.0.0", "netmask": "255.255.255.0"}, NET),
    ],
)
def test_what_databases_export_loses_no_extent(row, meant):
    documents = [{"Items": [{key: wrap(cell) for key, cell in row.items()}]} for wrap in WRAPS]
    documents += [
        {"Rows": [{"Data": [{"VarCharValue": cell} for cell in cells]} for cells in (row, row.values())]},
        {"fields": [{"name": key} for key in row], "rows": [{"f": [{"v": cell} for cell in row.values()]}]},
        {f"{key}s": [cell] for key, cell in row.items() if "ip_to" not in row},
    ]
    for text in map(json.dumps, filter(None, documents)):
        assert selected(text) in (None, Addresses.parse([meant])), text


@pytest.mark.parametrize(
    "text",
    [
        '[{"from": {"ip": "10.0.0.5"}, "to": {"ip": "10.0.0.20"}, "size": 60}]',
        '{"ips": ["10.0.0.5"], "cidrs": ["10.0.0.20/32"], "version": 1}',
        '{"types": ["ip", "cidr"], "ips": ["10.0.0.5", "10.0.0.20"]}',
        '[{"cidr": "10.0.0.5/32", "dns": ["10.0.0.20"], "name": "lab"}]',
    ],
)
def test_two_machines_in_json_stay_two(text):
    assert selected(text) == Addresses.parse(["10.0.0.5", "10.0.0.20"])


def labels(tmp_path, text):
    (path := tmp_path / "names.csv").write_text(text)
    return [*map(Labels([path]).of, ["10.0.0.1", "10.0.0.2"])]


@pytest.mark.parametrize(
    "text",
    [
        "#,IP,Name,Owner\n1,10.0.0.1,web,ops\n#,IP,Owner,Name\n1,10.0.0.2,sales,db\n",
        "#,IP,Name,Owner\n1,10.0.0.1,web,ops\n#,IP,Team,Host\n1,10.0.0.2,sales,db\n",
        "#fields\tip\tname\tteam\n10.0.0.1\tweb\tops\n#fields\tip\tteam\tname\n10.0.0.2\tsales\tdb\n",
        "IP Name Team\n10.0.0.1 web ops\n# IP  Team  Name\n10.0.0.2 sales db\n",
    ],
)
def test_a_joined_table_takes_no_label_from_another_column(tmp_path, text):
    with pytest.raises(HypersumError, match="line 3: this remark may be headings"):
        labels(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "#,IP,Name,Owner\n1,10.0.0.1,web,ops\n#,IP,Name,Team\n1,10.0.0.2,db,sales\n",
        "# IP, Name, Location\n10.0.0.1, web, attic\n10.0.0.2, db, cellar\n",
        "IP,Name,Owner\n10.0.0.1,web,ops\n# Hosts, printers\n10.0.0.2,db,sales\n",
        "IP,Name,Owner\n10.0.0.1,web,ops\n#unknown,mail,ops\n10.0.0.2,db,sales\n",
        "# One IP, CIDR, or range per line\n10.0.0.1,web\n10.0.0.2,db\n",
    ],
)
def test_labels_with_one_meaning_are_read(tmp_path, text):
    assert labels(tmp_path, text) == ["web", "db"]


EUI, DIGEST = "00:12:4b:00:1c:a1:b2:c3", "d4:1d:8c:d9:8f:00:b2:04:e9:80:09:98:ec:f8:42:7e"


@pytest.mark.parametrize("cell", [EUI, DIGEST, DIGEST.upper()])
@pytest.mark.parametrize("name", ["MAC Address", "fingerprint", "ssl_sha1"])
def test_bytes_under_the_heading_of_a_fingerprint_or_a_mac_are_no_address(name, cell):
    texts = f"ip,{name}\n10.0.0.7,{cell}\n", f"{name},ip,owner\n{cell},10.0.0.7,ann\n"
    for text in *texts, json.dumps([{"ip": "10.0.0.7", name: cell}]):
        assert selected(text) == Addresses.parse(["10.0.0.7"]), text


def test_such_a_heading_hides_no_address_and_such_bytes_stop_a_list_elsewhere():
    assert selected("ip,mac\n10.0.0.7,2001:db8::7\n") == Addresses.parse(["10.0.0.7", "2001:db8::7"])
    assert selected(f"ip,peer\n10.0.0.7,{DIGEST}\n") is None  # SNMP prints IPv6 so.


@pytest.mark.parametrize("count", [2, 4, 24, 29])
@pytest.mark.parametrize("key", ["size", "length"])
def test_the_size_of_an_array_of_hosts_is_not_their_extent(key, count):
    hosts = [f"10.0.0.{8 + n}" for n in range(count)]
    assert selected(json.dumps({key: count, "ips": hosts})) == Addresses.parse(hosts)


def test_a_size_that_may_be_an_extent_is_not_taken_for_the_array_s():
    starts = [f"10.0.{n}.0" for n in range(24)]
    assert selected(json.dumps({"size": 24, "ips": starts})) == Addresses.parse([f"{n}/24" for n in starts])
    assert selected('{"size": 29, "ips": ["10.0.0.8", "10.0.0.9"]}') is None
    assert selected('{"size": 2, "start_ips": ["10.0.0.5", "10.0.1.5"]}') is None
