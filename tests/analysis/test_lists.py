"""Lists as people type, save and publish them give the clean set, or a refusal with the cause."""

import json
from random import Random

import msgspec
import numpy as np
import pytest

from hypersum.analysis import addresses
from hypersum.analysis.addresses import Addresses
from hypersum.analysis.labels import Labels
from hypersum.analysis.lists import reader
from hypersum.errors import HypersumError

CLEAN = "192.0.2.0/24 2001:db8::/32 198.51.100.7"
FEED = b"""# A feed
"first_seen","dst_ip","dst_port","malware"
"2027-01-04 10:00:01","203.0.113.9","443","Bad, # worse"
"2027-01-04 11:00:01","203.0.113.12","80","see 10.9.9.9"
# END 2 entries
"""
FLOWS = b"src,dst,packets\nunaddressed,llc,4\n10.0.0.1,10.0.0.9,3\n10.0.0.2,10.0.0.8,1\n"


def read(tmp_path, data, column=""):
    (tmp_path / "list").write_bytes(data.encode() if isinstance(data, str) else data)
    return Addresses.parse([f"@{tmp_path}/list{column}"], files=True)


@pytest.mark.parametrize(
    ("data", "meant"),
    [
        (b"\xef\xbb\xbf192.0.2.0/24\r\n2001:DB8::/32\r\n\r\n198.51.100.7", CLEAN),
        (b"192.0.2.77/24\r2001:0db8:0:0::1/32\r198.51.100.7/32\r", CLEAN),
        (
            b"# caf\xe9, 10.0.0.1\n 192.0.2.0/24 # lab\n// 10.0.0.2\n"
            b"2001:db8::/32 ; SBL1\n; 10.0.0.3\n198.51.100.7\n",
            CLEAN,
        ),
        (b'"192.0.2.0/255.255.255.0","2001:db8::/32",\n198[.]51[.]100[.]7;;\n', CLEAN),
        (b"192.0.2.0/24;2001:db8::/32\t198.51.100.7\xc2\xa0\n198.51.100.7", CLEAN),
        (b"192.0.2.0 - 192.0.2.99\n192.0.2.100:192.0.2.255\n2001:db8::/32\n198.51.100.7", CLEAN),
        (CLEAN.replace(" ", "\r\n").encode("utf-16"), CLEAN),
        ("Blocked hosts\n\naddress\n" + CLEAN.replace(" ", "\n"), CLEAN),
        (
            "10.1.0.0 255.255.0.0\n10.2.0.8\t0.0.0.7\n10.3.0.1 255.255.255.255",
            "10.1.0.0/16 10.2.0.8/29 10.3.0.1",
        ),
        ("network,netmask,site\n10.1.0.0,255.255.0.0,lab\n", "10.1.0.0/16"),
        ("10.1.0.0/0.0.0.3\n10.2.0.7/0.0.0.0\n10.3.0.7 0.0.0.0\n", "10.1.0.0/30 10.2.0.7 10.3.0.7"),
        ("0.0.0.0/0.0.0.0", "0.0.0.0/0"),
        ("10.1.0.0\t10.1.3.255\n10.2.0.5\t10.2.0.9\n", "10.1.0.0/22 10.2.0.5-10.2.0.9"),
        ("start_ip,end_ip,country\n10.2.0.5,10.2.0.9,NZ\n", "10.2.0.5-10.2.0.9"),
        ("10.2.0.5, 10.2.0.9\n", "10.2.0.5 10.2.0.9"),
        ("network;prefix length\n10.1.0.0;16\n", "10.1.0.0/16"),
        ("10.1.0.7\t8\n10.1.0.9\t11\n", "10.1.0.7 10.1.0.9"),
        ("10.0.0.1;10.9.0.1\r\n;10.9.0.2\r\n;;10.9.0.3\r\n", "10.0.0.1 10.9.0.1-10.9.0.3"),
        ("010.001.020.003\n10.1.2.009", "10.1.20.3 10.1.2.9"),
        ("10.1.2.10-20\n10.2.*.*\n10.3.0.*", "10.1.2.10-10.1.2.20 10.2.0.0/16 10.3.0.0/24"),
        ("2001[:]db8[:][:]7\n10(.)1(.)2(.)3", "2001:db8::7 10.1.2.3"),
        ("10.1.2.3:443\n[2001:db8::7]:53\nfe80::1%eth0", "10.1.2.3 2001:db8::7 fe80::1"),
        ("10.1.2.3 web server\n10.1.2.4 mail\n", "10.1.2.3-10.1.2.4"),
        ('ip,note\n10.1.2.3,"two\nlines"\n10.1.2.4,x # a, "b\n10.1.2.5,y\n', "10.1.2.3-10.1.2.5"),
        (FEED, "203.0.113.9 203.0.113.12"),
        ('{"cidr":"10.1.0.0/16","sblid":"S1"}\n{"type":"metadata","records":1}\n', "10.1.0.0/16"),
        (
            json.dumps({"v4": [{"ip_prefix": "10.1.0.0/16"}], "v6": [{"ipv6_prefix": "::/64"}]}, indent=1),
            "10.1.0.0/16 ::/64",
        ),
        ('["10.1.2.3", "::1"]', "10.1.2.3 ::1"),
    ],
)
def test_lists_as_people_save_them(tmp_path, data, meant):
    assert read(tmp_path, data) == Addresses.parse(meant.split())


TWO = "10.1.0.0/24 10.2.0.0/24"
HOSTS = "host,address,owner\nweb,10.0.0.1,ann\ndb,10.0.0.2,bob\n"
GATEWAYS = "network,mask,gateway\n10.1.0.0,255.255.255.0,10.1.0.1\n10.2.0.0,255.255.255.0,10.2.0.1\n"
LATE = [{"v4": "10.0.0.1", "region": "north"}] * 1200 + [{"v6": "2001:db8::1", "region": "north"}]


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        (json.dumps({"prefixes": LATE}), "", "10.0.0.1 2001:db8::1"),
        ("v4,v6,region\n" + "10.0.0.1,,north\n" * 1200 + ",2001:db8::1,north\n", "", "10.0.0.1 2001:db8::1"),
        ("network,prefix_length\n10.1.0.0,24\n10.2.0.1,24\n", "", TWO),
        ("address,prefix_length\n10.1.0.0,24.0\n10.7.0.1,\n", "", "10.1.0.0/24 10.7.0.1"),
        ("network,name,PrefixLength\n10.1.0.0,lab,24\n10.2.0.0,office,24\n", "", TWO),
        ("name,network,cidr\nprinter,,\nlab,10.1.0.0,24\n", "", "10.1.0.0/24"),
        ('[{"length": 24, "network": "10.1.0.0"}, {"length": 24, "network": "10.2.0.0"}]', "", TWO),
        ("IP Address  Prefix Length\n----------  ---\n10.1.0.0    24\n10.2.0.0    24\n", "", TWO),
        ("10.1.0.0 / 24\n10.2.0.0 /24\n", "", TWO),
        (GATEWAYS, ":network", TWO),
        (GATEWAYS, ":gateway", "10.1.0.1 10.2.0.1"),
        (GATEWAYS.partition("\n")[2], ":1", TWO),
        ("network,cidr,gateway\n10.1.0.0,24,10.1.0.1\n10.2.0.0,24,10.2.0.1\n", ":network", TWO),
        ("Destination Gateway Genmask\n10.1.0.0 10.9.0.1 255.255.255.0\n", ":1", "10.1.0.0/24"),
        ("src,dst,src_mask,dst_mask\n10.1.0.0,10.2.0.0,16,24\n", ":dst", "10.2.0.0/24"),
        (
            "Source,Destination,Length\n10.0.0.1,10.0.0.2,60\n10.0.0.3,10.0.0.2,1514\n",
            ":Source",
            "10.0.0.1 10.0.0.3",
        ),
        ("ASN,IP Prefix,Max Length\nAS1,10.1.0.0/16,24\n", "", "10.1.0.0/16"),
        ("start,end,gateway\n10.0.0.5,10.0.0.9,10.0.0.1\n", ":start", "10.0.0.5-9"),
        ("src,dst\n10.0.0.1,255.255.255.255\n", "", "10.0.0.1 255.255.255.255"),
        (HOSTS + 'gateway,"10.0.0.3, 10.0.0.4",ed\n', "", "10.0.0.1-4"),
        (HOSTS + "10.0.0.3\n10.0.0.4\n", "", "10.0.0.1-4"),
        (HOSTS + "printer,,cy\nmail,10.0.0.3 (spare),di\n", "", "10.0.0.1-3"),
        ("host,primary,backup\na,10.0.0.1,-\nb,10.0.0.2,10.0.0.3\n", ":backup", "10.0.0.3"),
        ('[{"ip": "10.0.0.1 - 10.0.0.2"}, {"ip": "10.0.0.3 "}, {"ip": "host.example"}]', "", "10.0.0.1-3"),
        (
            '[{"ip": "10.0.0.1"}, {"ip": ["10.0.0.2"]}, {"ip": "10.0.0.3", "ip": "10.0.0.4"}]',
            ":ip",
            "10.0.0.1-4",
        ),
        ('[["10.0.0.1", "10.0.0.2"]]', "", "10.0.0.1-2"),
        ('{"10.0.0.1": {"seen": 3}, "10.0.0.2": "db"}', "", "10.0.0.1-2"),
        ("host,owner,ip\nweb,#N/A,10.0.0.1\n#N/A,ann,10.0.0.2\n# old,cy,10.0.0.9\n", "", "10.0.0.1-2"),
        ("day,ticket,ip,note\nMon,T11,10.0.0.1,\nTue,#12,10.0.0.2,\n", "", "10.0.0.1-2"),
        ("net,owner,mask\n10.1.0.0,#N/A,24\n10.2.0.0,ann,24\n", "", TWO),
        ("net,name\n10.*,all\n192.0.2.1,web\n", "", "10.0.0.0/8 192.0.2.1"),
        ("\N{ZERO WIDTH SPACE}10.0.0.2\n10.0.0.1\n", "", "10.0.0.1-2"),
        ("['10.0.0.1', '10.0.0.2']\n", "", "10.0.0.1-2"),
        ("Start,End,Netblock\n10.1.0.0,10.1.0.255,24\n10.2.0.0,10.2.0.255,24\n", "", TWO),
        ("10.1.0.0\t10.1.0.255\t24\n10.2.0.0\t10.2.0.255\t24\n", "", TWO),
        ("     12 10.0.0.16\n     30 10.0.0.4\n", "", "10.0.0.16 10.0.0.4"),
        ("address,count\n10.0.0.0,24\n", "", "10.0.0.0"),
        ("# net,prefix_length\n10.1.0.1,24\n10.2.0.1,24\n", "", TWO),
        ('{"network": {"address": "10.1.0.0"}, "prefix_length": 24}', "", "10.1.0.0/24"),
        ("ip.src\n10.0.0.1\n", "", "10.0.0.1"),
        ("10.0.0.1 - db\n10.0.0.30 - 8 attempts\n", "", "10.0.0.1 10.0.0.30"),
    ],
    ids=lambda value: value[:60],
)
def test_a_list_selects_every_address_that_it_names(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "column", "message"),
    [
        ("src,dst,packets\n10.0.0.8,10.0.0.15,1\n10.0.0.20,10.0.0.53,1\n", "", "src, dst all hold addresses"),
        ("src,dst\n10.0.0.20,10.0.0.53\n10.0.0.8,10.0.0.15\n", "", "line 2: .*may be a range"),
        ("10.0.0.20,10.0.0.53\n10.0.0.8,10.0.0.15\n", "", "line 1: .*may be a range"),
        ("from,to,packets\n10.0.0.1,10.0.0.6,3\n", "", "may be a range"),
        ("first_hop,last_hop,n\n10.0.0.1,10.0.0.6,3\n", "", "all hold addresses"),
        ("host,primary,backup\na,10.0.0.1,-\nb,10.0.0.2,-\nc,10.0.0.3,10.0.0.4\n", "", "line 4: the columns"),
        (HOSTS + "mail,,see 10.0.0.3\n", "", "line 4: 'see 10.0.0.3'"),
        (HOSTS + "mail,10.0.0.3 and 10.0.0.4,cy\n", "", "line 4: '10.0.0.3 and 10.0.0.4'"),
        (HOSTS + "10.0.0.3\n", ":address", "line 4: .* has no cell"),
        (HOSTS + "#12,10.0.0.3,cy\n", "", "line 4: #12 may be a cell"),
        (HOSTS, ":4", "no column '4'"),
        ("10.1.0.0,24\n10.2.0.1,24\n", "", "may be prefix lengths"),
        ("10.1.0.0,24,10.1.0.1\n", ":1", "may be prefix lengths"),
        ("Network list\n10.1.0.0 24\n", "", "may be prefix lengths"),
        ("network,cidr\n10.1.0.0,24\n10.2.0.0,42\n", "", "line 3: '10.2.0.0/42'"),
        ("network,cidr\n10.1.0.0,2.4E+01\n", "", "line 2: '10.1.0.0/2.4E"),
        ("network,cidr\n10.1.0.0/16,24\n", "", "line 2: .*doesn't agree"),
        ("net,name\n10.0/16,all\n10.0.0.1,web\n", "", "line 2: '10.0/16"),
        ("http://10.0.0.2/x\n10.0.0.1\n", "", "line 1: 'http"),
        ("db 10.0.0.2\n10.0.0.1,10.0.0.1\n", "", "line 1: 'db"),
        ("host.example\n10.0.0.1\n", "", "line 1: 'host.example'"),
        ('[{"ip": "10.0.0.1"}, {"ip": "db 10.0.0.2"}]', "", "'db' is not an address"),
        ("10.0.0.1 - 25 attempts\n", "", "line 1: .*may be a range, or an address and a number"),
        ("address    user  port\n10.0.0.1   -     22\n", "", "line 2: .*may be a range"),
        ("address    user  gateway\n10.0.0.1   -     10.0.0.9\n", "", "line 2: the dash"),
    ],
)
def test_a_list_that_could_lose_or_gain_addresses_is_refused(tmp_path, data, column, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data, column)


def test_pasted_lines_are_read_as_a_file_is():
    assert Addresses.parse(["# scanners\naddress\tpackets\n10.0.0.2\t5\n"]) == Addresses.parse(["10.0.0.2"])


@pytest.mark.parametrize(
    "table",
    [
        *(f"prefix,{other},name\n10.0.0.0/24,4711,Guest network\n" for other in ("org_id", "country_name")),
        "prefix,geoname_id,Site name\n10.0.0.0/24,4711,Guest network\n",
        "prefix name\n10.0.0.0/24 Guest network\n",
        "ip,name\n10.0.0.1,Guest network\n10.0.0.2,10.0.0.2\n",
    ],
)
def test_labels_come_from_the_column_that_is_headed_so(tmp_path, table):
    (path := tmp_path / "names").write_text(table)
    assert Labels([path]).of("10.0.0.1") == "Guest network"


def test_a_mapped_address_means_the_ipv4_one_but_the_whole_block_does_not():
    four = bytes([10, 1, 2, 3])
    assert list(Addresses.parse(["::ffff:10.1.2.3"]).ranges(4)) == [(four, four)]
    assert not Addresses.parse(["::ffff:0:0/96"]).v4


def test_typed_masks_and_commas():
    assert Addresses.parse(["10.1.0.0 255.255.0.0"]) == Addresses.parse(["10.1.0.0/16"])
    assert Addresses.parse(["10.1.0.0,255.255.255.255"]).count() == 2


def test_a_column_is_chosen_by_heading_or_number(tmp_path):
    assert read(tmp_path, FLOWS, ":dst") == read(tmp_path, FLOWS, ":2") == Addresses.parse(["10.0.0.8/31"])


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ("192.0.2.1\n\n192.0.2.256\n", "line 3: '192.0.2.256' is not an address"),
        ("192.0.2.1\nhost.example\n", "line 2: 'host.example'"),
        ("192.0.2.1, 198.51.100\n", "line 1: '198.51.100'"),
        ("ip,port\n192.0.2.1,80\n192.0.2,80\n", "line 3: '192.0.2'"),
        ("192.0.2.010\n", "line 1: '192.0.2.010' is octal"),
        ("192.0.2.9-192.0.2.1\n", "line 1"),
        ("192.0.2.9-::1\n", "line 1"),
        ("3221225985\n", "line 1"),
        ("<html>\n<p>Not found</p>\n", "is not an address"),
        ("10.1.0.0 255.0.255.0\n", "mask 255.0.255.0 has gaps"),
        ("0.0.0.0 255.255.255.255\n", "one address or all"),
        ("224.0.0.0 240.0.0.0\n", "may be a mask"),
        ("10.1.0.5 10.1.0.9\n10.2.0.5 10.2.0.10\n", "may be a range"),
        ("10.1.0.0 16\n", "may be prefix lengths"),
        ("10.0.0.1\n;10.0.0.2\n", "line 2: the semicolon"),
        ("10.0.0.1 ; 10.0.0.2\n", "line 1: the semicolon"),
        ('ip,note\n10.1.2.3,"open\n10.1.2.4,x\n', "line 2: a quoted cell is not closed"),
        (FLOWS, "columns src, dst all hold addresses"),
        ('{"cidr":"10.1.0.0/16"}\n{"cidr":', "line 2: the JSON is damaged"),
        ('{"error": "slow down"}', "holds no address"),
        (b"\x1f\x8b\x08\0\0\0\0\0\0", "not text"),
    ],
)
def test_a_bad_or_ambiguous_list_is_refused_with_the_cause(tmp_path, data, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data)


def test_lines_are_counted_through_a_long_list_and_an_endless_one_is_refused(tmp_path, monkeypatch):
    with pytest.raises(HypersumError, match="line 20001: 'x'"):
        read(tmp_path, "192.0.2.1\r\n" * 20_000 + "x")
    monkeypatch.setattr(reader, "MAX_LIST_BYTES", 1 << 20)
    with pytest.raises(HypersumError, match="limited to 1 MiB"):
        Addresses.parse(["@/dev/zero"], files=True)


def test_a_long_list_is_packed_and_means_the_same(monkeypatch):
    random = Random(1)
    ranges = [
        (
            first.to_bytes(width),
            min(first + random.choice([0, 0, 300, 2 ** (7 * width - 14)]), 256**width - 1).to_bytes(width),
        )
        for width in (4, 16)
        for first in [0, 256**width - 1, *(random.getrandbits(8 * width) for _ in range(20_000))]
    ]
    sent = msgspec.msgpack.encode(Addresses.of(ranges))
    packed = msgspec.msgpack.decode(sent, type=Addresses)
    inverse, near = ~packed, packed.near(b"\x10\0\0\0", b"\xf0\0\0\0")
    monkeypatch.setattr(addresses, "PLAIN_BYTES", 2**30)
    plain = Addresses.of(ranges)
    assert len(sent) < 0.7 * len(plain.v4 + plain.v6) and packed.count() == plain.count() > 30_000
    assert list(packed.ranges()) == list(plain.ranges())
    assert (inverse.joined(), near.joined()) == (
        (~plain).joined(),
        plain.near(b"\x10\0\0\0", b"\xf0\0\0\0").joined(),
    )
    with pytest.raises(HypersumError, match="malformed"):
        Addresses(addresses.Packed(80, packed.v4.planes)).ends(4)


@pytest.mark.parametrize("count", [2, 300, 50_000])
def test_many_addresses_are_held_as_few_are(count):
    random = np.random.default_rng(count)
    firsts = np.append(random.integers(2**32, size=count), [0, 2**32 - 1]).astype(np.uint64)
    lasts = np.minimum(
        firsts + (2**30 // count >> random.integers(31, size=count + 2)).astype(np.uint64), 2**32 - 1
    )
    chosen = Addresses.covering([(firsts[:, None], lasts[:, None])])
    near = np.concatenate([firsts - 1, firsts, (firsts + lasts) // 2, lasts, lasts + 1]) % 2**32
    values = np.append(near, random.integers(2**32, size=5000, dtype=np.uint64))[:, None]
    few = np.concatenate([chosen.holds(some) for some in np.array_split(values, 100)])
    assert (chosen.holds(values) == few).all() and few[len(firsts) : 4 * len(firsts)].all() and not few.all()


@pytest.mark.parametrize(
    ("data", "column", "meant"),
    [
        ("dhcp_start,dhcp_end\n10.0.0.50,10.0.0.99\n", "", "10.0.0.50-99"),
        ("First usable,Last usable\n10.0.0.1,10.0.0.254\n", "", "10.0.0.1-254"),
        ("Scope Start,Scope End\n10.0.0.10,10.0.0.19\n10.0.0.20,\n", "", "10.0.0.10-20"),
        ("name,vpn_start,vpn_end\na,10.0.0.5,10.0.0.9\n", ":vpn_start", "10.0.0.5-9"),
        ('{"lease_start": "10.0.0.50", "lease_end": "10.0.0.99"}', "", "10.0.0.50-99"),
        ('{"net": ["10.0.0.0", "255.255.255.0"]}', "", "10.0.0.0/24"),
        ('{"start": {"ip": "10.0.0.5"}, "end": {"ip": "10.0.0.9"}}', "", "10.0.0.5-9"),
        ('name,ips\nweb,"10.0.0.1 # old\n10.0.0.2"\ndb,10.0.0.3\n', "", "10.0.0.1-3"),
        ('name,ips\nweb,"# old\n10.0.0.1 // a\n10.0.0.2"\ndb,10.0.0.3\n', "", "10.0.0.1-3"),
        ("# dhcp_start,dhcp_end\n10.0.0.5,10.0.0.9\n", "", "10.0.0.5-9"),
        ("start,nat_start,nat_end,end\n10.0.0.1,10.0.0.3,10.0.0.4,10.0.0.9\n", ":start", "10.0.0.1-9"),
        ('{"address": "10.0.0.0", "mask": {"length": 24}}', "", "10.0.0.0/24"),
        ("first_seen_ip,last_seen_ip\n10.0.0.1,10.0.0.9\n", ":1", "10.0.0.1"),
        ("address,first,last\n10.0.0.1,2027-01-04T14,2027-01-04T15\n", "", "10.0.0.1"),
        ("start,prefix_length,vlan\n10.0.0.0,24,7\n", "", "10.0.0.0/24"),
        ("network,size\n10.1.0.0,16\n10.2.0.0,24\n", "", "10.1.0.0/16 10.2.0.0/24"),
        ("network,size\n10.1.0.0/24,256\n", "", "10.1.0.0/24"),
        ("ip,size\n10.0.0.1,64\n10.0.0.3,512\n", "", "10.0.0.1 10.0.0.3"),
        ('{"dns": ["10.0.0.1", "10.0.0.9"]}', "", "10.0.0.1 10.0.0.9"),
        ("Version,1.2\nname,ip\nprinter,\ndb,10.0.0.2\n", "", "10.0.0.2"),
    ],
)
def test_an_entry_keeps_its_whole_extent(tmp_path, data, column, meant):
    assert read(tmp_path, data, column) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "column", "message"),
    [
        ("guest_start,staff_end\n10.0.0.50,10.0.0.99\n", "", "line 2: .*ends of ranges"),
        ("name,labstart,webend\na,10.0.0.50,10.0.0.99\n", ":2", "ends of ranges"),
        ("# guest_start,staff_end\n10.0.0.5,10.0.0.9\n", "", "ends of ranges"),
        ("10.0.0.0 (255.255.255.0)\n", "", "may be a length or a mask"),
        ("10.0.0.1 to 20\n", "", "line 1: .*may be a range"),
        ("ip,name\n10.0.0.1 ~ .20,lab\n", "", "may be a range"),
        ('{"ranges": [["10.0.0.5", "10.0.0.9"]]}', "", "may be a range"),
        ("ip,end_ip\n10.0.0.50,10.0.0.99\n", "", "ends of ranges"),
        ("from_guest,to_guest\n10.0.0.50,10.0.0.99\n", "", "may be a range"),
        ("dhcp_start,dhcp_end\n10.0.0.99,10.0.0.50\n", "", "line 2: '10.0.0.99-"),
        ("10.0.0.0 (/24)\n", "", "line 1: .*may be a length or a mask"),
        ("net,name\n10.0.0.0 (/24),lab\n", "", r"line 2: '\(/24"),
        ("10.0.0.0 netmask 0xffffff00\n", "", "may be a length or a mask"),
        ("10.0.0.1 - .20\n", "", "line 1: .*may be a range"),
        ("Start IP,End IP\n10.0.0.1,20\n", "", "ends of ranges"),
        ("start,count\n10.0.0.0,256\n", "", "numbers of addresses"),
        ("start,count\n10.0.0.1,9\n", "", "ends of ranges"),
        ("network,netmask\n10.0.0.0,class C\n", "", "line 2: '10.0.0.0/class C"),
        ("network,cidr\n10.1.0.0,24\n10.2.0.0,#N/A\n", "", "line 3: '10.2.0.0/#N/A"),
        ('{"range": ["10.0.0.5", "10.0.0.9"]}', "", "line 1: .*may be a range"),
        ('{"lab": ["10.0.0.0", "10.0.0.255"]}', "", "may be a range"),
        ('{"net": ["10.0.0.0", 24]}', "", "may be prefix lengths"),
        ("name,ip\nweb,10.0.O.1\ndb,10.0.0.2\n", "", "line 2: 'web,10.0.O.1'"),
        ("name,ip\nweb,unknown\ndb,10.0.0.2\n", "", "line 2: 'unknown'"),
        ("lab,10.0/24\ndb,10.0.0.2\n", "", "line 1: 'lab,10.0/24'"),
        ("network,size\n10.0.0.0,16\n10.0.0.64,32\n", "", "numbers of addresses"),
        ("network,size\n10.0.0.0,1024\n", "", "numbers of addresses"),
        ("network,hosts\n10.0.0.0,254\n", "", "numbers of addresses"),
    ],
)
def test_an_entry_whose_extent_is_in_doubt_is_refused(tmp_path, data, column, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data, column)


def test_one_pasted_row_is_read_as_a_file_is_and_a_typed_mask_is_no_host():
    for row in "10.0.0.0,255.255.255.0\n", "10.0.0.0,10.0.0.255\r\n":
        assert Addresses.parse([row]) == Addresses.parse(["10.0.0.0/24"])
    with pytest.raises(HypersumError, match="may be a mask"):
        Addresses.parse(["10.0.0.0,255.255.255.128"])
    with pytest.raises(HypersumError, match="not an address"):
        Addresses.parse(["\n"])
