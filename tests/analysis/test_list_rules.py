"""A list selects just what its writer meant, or is refused."""

import json
from contextlib import suppress
from random import Random

import pytest

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.labels import Labels
from hypersum.analysis.lists import headings
from hypersum.analysis.lists.reader import Table
from hypersum.errors import HypersumError
from tests.analysis.test_lists import read

FAR, NEAR = "10.0.0.5,192.168.1.9\n", "10.0.0.5,10.0.0.9\n"
INSIDE = "\nweb,10.0.0.5,255.255.255.0\n"
ROOMS = "ip,name,room\n10.0.0.8,printer,30\n10.0.0.9,desk,lobby\n"
SPANS = "10.0.0.5,10.0.0.9", "10.0.0.0,10.0.0.255", "10.0.0.5,10.1.0.9"
REVERSE_NAMES = "static.8.0.0.10.clients.example.com", "8.0.0.10.in-addr.arpa."
SUBNETS = "hostname,ip,subnet,mask\nweb,10.0.0.8,10.0.0.0,255.255.255.0\n"


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        *((f"user,{n}_from,{n}_to\nbob,{FAR}", ":2", "10.0.0.5") for n in ("ssh", "allow", "ip", "nat")),
        (f"ssh_from,ssh_to\n{NEAR}10.0.0.9,10.0.0.5\n", ":1", "10.0.0.5 10.0.0.9"),
        ("cc,ip_from,ip_to\nNZ,10.0.0.0,10.1.0.255\n", ":ip_from", "10.0.0.0-10.1.0.255"),
        ("hostname,eth0,eth0_netmask" + INSIDE, "", "10.0.0.5"),
        ("Device,Mgmt,Mgmt Mask" + INSIDE, "", "10.0.0.5"),
        ("Hostname,Management Network IP,Netmask" + INSIDE, "", "10.0.0.5"),
        ("hostname,network_ip,prefix\nweb,10.0.0.5,24\n", "", "10.0.0.5"),
        (
            "device,Network Address,prefix\nfw,10.0.0.4,31\nfw,2001:db8::,64\n",
            "",
            "10.0.0.4/31 2001:db8::/64",
        ),
        ("host,prefix\n2001:db8:1::,64\n", "", "2001:db8:1::"),
        (ROOMS, "", "10.0.0.8-9"),
        (SUBNETS, ":ip", "10.0.0.8"),
        (SUBNETS, ":subnet", "10.0.0.0/24"),
        ("10.0.0.8,8\n10.0.0.9,1\n10.0.0.10,1\n10.0.0.11,7\n", "", "10.0.0.8-11"),
        ("ip,note\n10.0.0.1,was 10.0.0.2\n", "", "10.0.0.1"),
        ("10.0.0.1,was 10.0.0.2\n", ":1", "10.0.0.1"),
        ("address,count\n10.0.0.128,128\n10.0.0.5,7\n", "", "10.0.0.128 10.0.0.5"),
        *((f"ip,{name}\n10.0.0.128,128\n", ":ip", "10.0.0.128") for name in ("ttl", "packets", "hits")),
        *((f"ip,host\n10.0.0.8,{name}\n10.0.0.9,db.example\n", "", "10.0.0.8-9") for name in REVERSE_NAMES),
        ("10.0.0.0,255.255.255.255\n10.0.1.5,10.0.2.9\n", "", "10.0.0.0 10.0.1.5 10.0.2.9"),
    ],
)
def test_what_a_heading_or_a_choice_decides_is_read(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "column", "message"),
    [
        *((f"{n}_from,{n}_to\n{FAR}", "", "a range or a link") for n in ("nat", "ip")),
        (f"action,ip_from,ip_to\ndeny,{NEAR}", "", "a range or a link"),
        (f"name,pool_from,pool_to\nlab,{NEAR}", ":pool_from", "a range or a link"),
        *((f"name,ip_from,ip_to,port\nlab,{ends},80\n", ":2", "a range or a link") for ends in SPANS),
        ("ip_from,ip_to,packets\n10.0.0.0,10.0.0.255,3\n", ":1", "a range or a link"),
        ("10.0.0.0,10.0.0.255,NZ\n10.0.1.5,10.0.1.9,AU\n", ":1", "a range or a link"),
        ("network,vlan_prefix\n10.0.0.0,24\n", "", "may be prefix lengths"),
        *((f"name,from,{end}\nlab,{NEAR}", ":from", "ends of ranges") for end in ("end", "to_ip")),
        (f"name,from,until\nlab,{NEAR}", ":from", "a range or a link"),
        *((f"name,ip_from,ip_to\nlab,10.0.0.5,{end}\n", "", "ends of ranges") for end in ("9", ".9")),
        ("guest_start,guest_end\n10.0.0.5,9\n", "", "ends of ranges"),
        ("10.0.0.0,10.0.0.255,10.0.0.1\n", "", "may be a range"),
        ("ip,count\n1.0.2.0,512\n1.0.4.0,1024\n", "", "numbers of addresses"),
        ("10.0.0.1,10.0.0.2.https\n", "", "10.0.0.2.https"),
        (f"call_start,call_end\n{FAR}", ":1", "ends of ranges"),
        ("Scanners: 10.0.0.1, 10.1.0.7\n", "", "line 1: .*amid text"),
        ("[Peer]\nAllowedIPs = 10.0.0.0/24, 10.1.0.0/24\n", "", "line 2|JSON"),
        ("dhcp-range=10.0.0.50,10.0.0.150,12h\n", "", "amid text"),
        ("name,ips,gateway\nweb,eth0: 10.0.0.5,10.0.0.1\n", "", "amid text"),
        ("apnic|CN|ipv4|1.0.2.0|512|20110414|allocated\n", "", "numbers of addresses"),
        ("a|1.0.2.0|768\na|2001:db8::|32\na|2001:db9::|32\n", "", "may be prefix lengths|numbers of"),
        ("1.0.0.7,1\n1.0.0.9,1\n1.0.2.0,512\n", "", "numbers of addresses"),
        ("network,count\n1.0.2.0,512\n", "", "numbers of addresses"),
        (INSIDE, "", "one host or its network"),
        ("name,network_ip,mask" + INSIDE, "", "one host or its network"),
        ("device,Remote Network,mask" + INSIDE, "", "one host or its network"),
        ("destination,prefix,device\n10.0.0.4,31,eth0\n", "", "one host or its network"),
        ("hostname,ip,prefix\nweb,2001:db8:1::,64\n", "", "one host or its network"),
    ],
)
def test_what_has_two_readings_is_refused(tmp_path, data, column, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data, column)


POOL = "10.0.0.10,10.0.0.99"
SWAPPED = f"{POOL}\n" * 4 + "10.0.1.99,10.0.1.10\n"


@pytest.mark.parametrize(
    ("data", "column"),
    [
        *((f"name,{names}\nlab,{POOL}\n", ":2") for names in ("ip,end_ip", "start_ip,until", "von,bis")),
        *((f"{names}\n{POOL}\n", "") for names in ("ip,until", "von,bis")),
        ("name,network,broadcast\nlab,10.0.0.0,10.0.0.255\n", ":network"),
        (f"Name,IPv4 address,Last IP\nweb,10.0.1.1,\npool,{POOL}\n", ":IPv4 address"),
        (f"von,bis\n{SWAPPED}", ":1"),
        (f"von,bis,gateway\n{POOL},10.0.0.1\n", ""),
        (f"{POOL},lab\n", ":1"),
        ("10.0.0.0,10.0.0.255,10.0.0.1,lab\n", ":1"),
        (f"{POOL},10.0.0.1\n10.0.1.10,10.0.1.99,10.0.1.1\n", ""),
        ('{"network": "10.0.0.0", "broadcast": "10.0.0.255", "gateway": "10.0.0.1"}', ""),
        *(
            (f"{own},{other}\n10.0.0.0,{cell}\n", column)
            for own in ("Subnet", "IP")
            for column in ("", ":1")
            for other, cell in [
                *(("Mask bit count", 24), ("VLAN Subnet", 24), ("Size", "/24 (256)"), ("Usable", 62)),
                *(("count", 64), ("Umfang", "256 Adressen")),
            ]
        ),
        ("Maske,IP\n24,10.0.0.0\n", ""),
        ("Network,Class\n10.0.0.0,C\n", ""),
        *((f"{n}\n10.0.0.10,50\n", "") for n in ("From IP,To", "Guest Start IP,Guest End IP", "ip,bis")),
        ("Guest Start IP,count\n10.0.0.10,41\n", ""),
        *((f"Name,IP,{n}\nweb,10.0.0.5,5\npool,10.0.0.10,50\n", "") for n in ("End", "Last octet", "bis")),
        *((f"Address,Name,End\n10.0.0.10,pool,{end}\n", "") for end in ("50", ".50", "1.20")),
        *(
            (f"{title}{mark},Name,{names}\n{gap}1,office,{cells}\n", "")
            for title, mark, gap in [("", "#", ""), ("Our sites\n", "#", "\n"), ("", "# No", "")]
            for names, cells in [("Network,Hosts", "10.0.0.0,50"), ("Address,End", "10.0.0.10,50")]
        ),
    ],
)
def test_no_heading_or_choice_lets_an_entry_lose_its_extent(tmp_path, data, column):
    with pytest.raises(HypersumError, match=r"line \d: .*: (head|write)"):
        read(tmp_path, data, column)


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        *((f"ip,{n}\n10.0.0.10,50\n", "", "10.0.0.10") for n in ("count", "Total packets", "dst_port")),
        ("ip,hostname,comment\n10.0.0.8,web,2 disks\n10.0.0.12,db,\n", "", "10.0.0.8 10.0.0.12"),
        *(
            (f"name,{names}\nlab,{POOL}\n", ":2", "10.0.0.10")
            for names in ("src,dst", "Client IP,Server IP", "id.orig_h,id.resp_h", "ip,gateway")
        ),
        *((f"ip,{n}\n10.0.0.10,100\n", "", "10.0.0.10") for n in ("abuseScore", "Login count")),
        ("ip,comment\n10.0.0.1,8 cores\n", "", "10.0.0.1"),
        ("prefix,name\n8.8.8.8,resolver\n", "", "8.8.8.8"),
        (f"a,b,packets\n{POOL},7\n", ":a", "10.0.0.10"),
        ("state,ip\nunaddressed,10.0.0.1\nfixed,10.0.0.2\n", "", "10.0.0.1-2"),
        ('name,ip\n"#1 floor",10.0.0.1\n# //nas/a,10.0.0.3\n#10.0.0.4,10.0.0.5\n', "", "10.0.0.1"),
        ('["10.0.0.1", "163.com", "1.2.example.org", "5d41402abc4b2a76b9719d911017c592"]', "", "10.0.0.1"),
        ('{"version": "1.2", "times": [1700000000], "ips": ["10.0.0.1"]}', "", "10.0.0.1"),
    ],
)
def test_a_plain_table_is_read_whole(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


ZEEK = "#path,conn\n#fields,ts,id.orig_h,id.orig_p,id.resp_h,id.resp_p\n#types,time,addr,port,addr,port\n"
ZEEK = f"{ZEEK}1773104400.5,10.0.0.5,123,10.0.0.9,123\n".replace(",", "\t")


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        (ZEEK, ":2", "10.0.0.5"),
        (ZEEK, ":id.resp_h", "10.0.0.9"),
        ("".join(f"10.0.0.5\t{n}.0.0.53\t443\n" for n in range(10, 20)), ":1", "10.0.0.5"),
        *(
            (f"name,ip,{n}\nweb,10.0.0.5,10.0.0.53\n", ":ip", "10.0.0.5")
            for n in ("DNS Server", "DHCP Server", "Primary DNS", "nameserver2")
        ),
        ("Name,IP,Last octet\nweb,10.0.0.5,5\n", "", "10.0.0.5"),
        ("Name,IP,End\nweb,10.0.0.5,2026-03-10\n", "", "10.0.0.5"),
        ("#,Name,IP\n8,web,10.0.0.0\n", ":IP", "10.0.0.0"),
        ("#,Name,Mask,Network\n\n1,office,24,10.0.0.0\n", "", "10.0.0.0/24"),
        ("#  Name    Mask  Network\n1  office  24    10.0.0.0\n", "", "10.0.0.0/24"),
        ("# ip,name\nfirst,last\n10.0.0.5,10.0.0.9\n", "", "10.0.0.5-9"),
        ('{"browser": "120.0.6099.71", "hosts": [{"ip": "10.0.0.1"}]}', "", "10.0.0.1"),
        ('[{"ip": "10.0.0.1"}, {"subnet": "10.0.1.x"}]', ":ip", "10.0.0.1"),
    ],
)
def test_logs_and_inventories_are_read_as_they_are_written(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize("separator", ", \t")
@pytest.mark.parametrize("name", ["#1 floor", "//nas/a"])
def test_a_row_that_may_be_a_remark_is_refused(tmp_path, name, separator):
    with pytest.raises(HypersumError, match=r"line 3: .*may be a cell"):
        read(tmp_path, f"name,ip\nweb,10.0.0.1\n{name},10.0.0.2\n".replace(",", separator))


@pytest.mark.parametrize(
    "data",
    [
        *(f'["10.0.0.1", "10.0.0.3", {entry}]' for entry in ('"10.0.1.x"', '"10.0.1.xxx"', 167772421)),
        *(f'[{{"ip": "10.0.0.1"}}, {{"ip": {n}}}]' for n in ('"10.0.1.x"', '"10,0,1,5"', 167772421)),
        '["2001:db8::1", "2001:db8::g"]',
        '{"10.0.0.1": "web", "10.0.1.x": "db"}',
        '{"web": "10.0.0.1", "db": "10.0.1.x"}',
        '{"servers": [{"ip": "10.0.0.1"}], "printers": [{"address": "10.0.1.x"}]}',
        '{"servers": ["10.0.0.1"], "printers": ["10.0.1.x"]}',
        '[{"ip": "10.0.0.1"}, {"address": "10.0.1.1000"}]',
    ],
)
def test_a_mistyped_entry_in_json_is_refused(tmp_path, data):
    with pytest.raises(HypersumError, match="line 1: "):
        read(tmp_path, data)


def test_the_headings_of_a_wide_table_are_not_tried_in_pairs(tmp_path, monkeypatch):
    hosts, asked = {f"web{n}": f"10.0.{n // 100}.{n % 100 * 2 + 1}" for n in range(300)}, []
    monkeypatch.setattr(headings, "_words", lambda text, real=headings._words: asked.append(0) or real(text))
    assert read(tmp_path, json.dumps(hosts)) == Addresses.parse(hosts.values())
    assert len(asked) < 50 * len(hosts)


@pytest.mark.parametrize(("header", "label"), [("ip,name\n", "#30"), ("", "was 10.0.0.7")])
def test_a_label_is_only_text(tmp_path, header, label):
    (path := tmp_path / "names").write_text(f"{header}10.0.0.8,{label}\n")
    assert Labels([path]).of("10.0.0.8") == label


def test_thousands_of_addresses_on_one_line_are_read(tmp_path):
    hosts = [f"10.0.{n // 100}.{n % 100 * 2 + 1}" for n in range(5000)]
    assert read(tmp_path, ",".join(hosts) + "\n") == Addresses.parse(hosts)


def selected(text, column=None):
    """None if it is refused."""
    with suppress(HypersumError):
        return Addresses.of(entry for entry, _ in Table(text, "list", column))


def some_host(random):
    """It can't start or end a block."""
    site, n = random.choice([1, 1, 77]), random.randrange(5, 250, 4)
    return random.choice([f"10.{site}.{random.randrange(3)}.{n}"] * 3 + [f"2001:db8:{site}::{n + 1:x}"])


DRESSES = ["{}"] * 14 + [
    *('"{}"', "'{}'", "[{}]", "({})", "{} web", "{} (spare)", "- {}", "* {}", "allow {}", "Scanners: {}"),
    *("lab:{}", "NETS={}", "AllowedIPs = {}", "HOME_NET [{}", 'nets = ["{}"', "http://{}/x", "<{}>", "web"),
]
TITLES = [""] * 5 + ["Known scanners\n", "Scanners, by site\n", "# A list\n", "Blocked hosts\n\n"]


@pytest.mark.parametrize("seed", range(4))
def test_every_address_in_lines_without_headings_is_selected_or_the_list_is_refused(seed):
    random, taken = Random(seed), 0
    for _ in range(1500):
        text, named = random.choice(TITLES), []
        separator, width = random.choice([",", ", ", ";", "\t", "|", " | ", " "]), random.randint(1, 3)
        usual = random.choices(DRESSES, k=width)
        for _ in range(random.randint(1, 4)):
            row = usual if random.random() < 0.7 else random.choices(DRESSES, k=random.randint(1, 3))
            hosts = [some_host(random) for _ in row]
            named += (host for host, dress in zip(hosts, row, strict=True) if "{}" in dress)
            text += separator.join(map(str.format, row, hosts)) + "\n"
        is_range = separator == " " and " - " in text
        if not is_range and (found := selected(text)) is not None:
            assert found == Addresses.parse(named), text
            taken += 1
    assert taken > 200


OF_HOSTS = ["ip", "IP Address", "eth0", "Mgmt", "network_ip", "Management Network IP", "primary", "src"]
OF_LINKS = [("src", "dst"), ("from", "to"), *((f"{n}_from", f"{n}_to") for n in ("ssh", "ip", "nat", "x"))]


@pytest.mark.parametrize("seed", range(4))
def test_a_table_of_hosts_selects_just_them_or_is_refused(seed):
    random, taken = Random(seed), 0
    for _ in range(800):
        names = random.choice([[random.choice(OF_HOSTS)], random.choice(OF_LINKS)])
        rows = [[some_host(random) for _ in names] for _ in range(random.randint(1, 4))]
        others = {
            random.choice(["hostname", "Device", "user"]): lambda _: "web",
            random.choice(["prefix", "cidr", "length"]): lambda host: "64" if ":" in host else "24",
            random.choice(["mask", "eth0_netmask", "Mgmt Mask"]): lambda host: (
                "255.255.255.0" * ("." in host)
            ),
            random.choice(["packets", "room", "vlan"]): lambda _: str(random.randrange(1, 600)),
        }
        extra = random.sample(sorted(others), random.randint(1, 3))
        table = [[*names, *extra], *([*row, *(others[name](row[0]) for name in extra)] for row in rows)]
        order, separator = random.sample(range(len(table[0])), len(table[0])), random.choice(",;\t|")
        text = "".join(separator.join(row[at] for at in order) + "\n" for row in table)
        for at, column in (None, None), *enumerate(names):
            if (found := selected(text, column)) is not None:
                meant = [host for row in rows for host in (row if at is None else [row[at]])]
                assert found == Addresses.parse(meant), (text, column)
                taken += 1
    assert taken > 200


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("office,24,10.0.0.0\n", "line 1: .*column 2 may be prefix lengths"),
        ("32,10.0.0.5\n25,10.0.1.128\n", "line 2: .*column 1 may be prefix lengths"),
        ("# Name Laenge Netz\noffice 24 10.0.0.0\n", "line 2: .*column 2 may be prefix lengths"),
        ("10.0.0.1, 2, 3\n", "line 1: .*may be last octets"),
        ("10.0.0.1 5 9\n10.0.1.7 11\n10.0.2.9\n", "line 1: .*may be last octets"),
    ],
)
def test_a_length_before_its_address_or_a_run_of_last_octets_is_refused(tmp_path, text, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "     24 10.0.0.1\n      3 10.0.0.8\n",
        "1,10.0.0.1\n2,10.0.0.8\n",
        "hits,ip\n1,10.0.0.1\n29,10.0.0.8\n",
        *(f"10.0.0.1,{rest}\n10.0.0.8,{rest}\n" for rest in ("80", "80,443", "80,22", "9,9", "9,web,20")),
        "10.0.0.1,2,3\n10.0.0.8,2,3\n",
        "ip,hits,days\n10.0.0.1,2,3\n10.0.0.8,9,10\n",
    ],
)
def test_counts_and_ports_around_an_address_are_passed_over(text):
    assert selected(text) == Addresses.parse(["10.0.0.1", "10.0.0.8"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R131: they look like hits, or like links")
@pytest.mark.parametrize(
    ("text", "column", "meant"),
    [
        ("ip,count\n10.0.0.5,7\n10.0.1.9,12\n", None, "10.0.0.5-11 10.0.1.9-20"),
        ("von,bis\n10.0.0.5,12.0.0.9\n", "von", "10.0.0.5-12.0.0.9"),
        ("IP,Name,Bis\n10.0.0.5,lab,20\n", None, "10.0.0.5-20"),
        ("10.0.0.5,20\n", None, "10.0.0.5-20"),
        ("10.0.0.5 fino 20\n", None, "10.0.0.5-20"),
    ],
)
def test_ranges_that_nothing_marks_as_such_are_read_whole_or_refused(text, column, meant):
    assert selected(text, column) in (None, Addresses.parse(meant.split()))
