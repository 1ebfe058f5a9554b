"""What may say how far an entry reaches is applied or stops the command, wherever and however it stands."""

import json
from itertools import product

import pytest

from hypersum.analysis.addresses import Addresses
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
