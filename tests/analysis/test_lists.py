"""Lists as people type, save and publish them give the clean set, or a refusal with the cause."""

import json
from random import Random

import msgspec
import numpy as np
import pytest

from hypersum.analysis import addresses, lists
from hypersum.analysis.addresses import Addresses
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
    monkeypatch.setattr(lists, "MAX_LIST_BYTES", 1 << 20)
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
