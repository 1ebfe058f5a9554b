"""A list selects what its grammar says, or is refused with advice that works as it is typed."""

import json
import re
import shlex

import pytest

from hypersum.analysis.lists import plain, reader
from hypersum.analysis.lists.reader import AmbiguousList
from hypersum.analysis.query.groups import Groups
from hypersum.analysis.query.stats import parse_zones
from hypersum.analysis.reader.labels import Labels
from hypersum.analysis.shared.addresses import Addresses
from hypersum.errors import HypersumError
from tests.support.analysis.lists import read, save, short

CLEAN = "192.0.2.0/24 2001:db8::/32 198.51.100.7"
TWO = "10.1.0.0/24 10.2.0.0/24"
HOSTS = "host,address,owner\nweb,10.0.0.1,ann\ndb,10.0.0.2,bob\n"
GATEWAYS = "network,mask,gateway\n10.1.0.0,255.255.255.0,10.1.0.1\n10.2.0.0,255.255.255.0,10.2.0.1\n"
FLOWS = "src,dst,packets\nunaddressed,llc,4\n10.0.0.1,10.0.0.9,3\n10.0.0.2,10.0.0.8,1\n"
INVENTORY = "Device,IP Address\nweb,10.0.0.5/24\nlink,10.0.1.0/31\n"
FEED = """# A feed
# "first_seen","dst_ip","dst_port","malware"
"2027-01-04 10:00:01","203.0.113.9","443","Bad, # worse"
"2027-01-04 11:00:01","203.0.113.12","80","see 10.9.9.9"
# END, "2 entries
"""
ZEEK = (
    "#separator \\x09\n#fields\tts\tid.orig_h\tid.resp_h\n#types\ttime\taddr\taddr\n1.5\t10.0.0.1\t10.0.0.2\n"
)
REGISTRY = "2|lab|3\nlab|*|ipv4|*|1|summary\nlab|NZ|ipv4|10.0.0.16|48|2001\nlab|NZ|ipv6|2001:db8::|48|2005\n"
LATE = [{"v4": "10.0.0.1", "region": "north"}] * 1200 + [{"v6": "2001:db8::1", "region": "north"}]
STIX = {
    "objects": [
        {"name": "10.0.0.1", "pattern": "[ipv4-addr:value = '10.0.0.1' OR ipv4-addr:value = '10.0.0.8/30']"},
        {"name": "Relay", "pattern": "[ipv6-addr:value = '2001:db8::1'] OR [ipv4-addr:value = '10.0.0.2']"},
    ]
}


def advised(refusal, path):
    """Return what the message says to type, as a shell passes it on."""
    quoted = re.findall(rf"'@?{path}:[^']*'|@?{path}:\S+(?= for )", str(refusal.value))
    return [shlex.split(word)[0] for word in quoted]


@pytest.mark.parametrize(
    ("data", "meant"),
    [
        (b"\xef\xbb\xbf192.0.2.0/24\r\n2001:DB8::/32\r\n\r\n198.51.100.7", CLEAN),
        (b"192.0.2.77/24\r2001:0db8:0:0::1/32\r198.51.100.7/32\r", CLEAN),
        (
            b"# caf\xe9, 10.0.0.1\n 192.0.2.0/24 # a, 1\n// 10.0.0.2\n2001:db8::/32#x\n! b\n198.51.100.7",
            CLEAN,
        ),
        ("; Feed\n192.0.2.0/24 ; SBL1\n; 10.0.0.3\n2001:db8::/32 ; a, b\n198.51.100.7 // c\n", CLEAN),
        ('"192.0.2.0/255.255.255.0"\n"2001:db8::/32"\n198[.]51[.]100[.]7\xa0\n', CLEAN),
        ("192.0.2.0 - 192.0.2.99\n192.0.2.100:192.0.2.255\n2001:db8:: / 32\n198.51.100.7", CLEAN),
        (CLEAN.replace(" ", "\r\n").encode("utf-16"), CLEAN),
        ("Blocked hosts, January\n\naddress\n" + CLEAN.replace(" ", "\n"), CLEAN),
        ("10.1.0.0/0.0.0.3\n10.2.0.7/0.0.0.0\n", "10.1.0.0/30 10.2.0.7"),
        ("0.0.0.0/0.0.0.0", "0.0.0.0/0"),
        ("010.001.020.003\n10.1.2.009", "10.1.20.3 10.1.2.9"),
        ("10.1.2.10-20\n10.2.*.*\n10.3.0.*", "10.1.2.10-10.1.2.20 10.2.0.0/16 10.3.0.0/24"),
        ("2001[:]db8[:][:]7\n10(.)1(.)2(.)3", "2001:db8::7 10.1.2.3"),
        ("10.1.2.3:443\n[2001:db8::7]:53\nfe80::1%eth0", "10.1.2.3 2001:db8::7 fe80::1"),
        ("\N{ZERO WIDTH SPACE}10.0.0.2\n10.0.0.1\n", "10.0.0.1-2"),
        *((HOSTS.replace(",", mark), "10.0.0.1-2") for mark in (",", ";", "\t", "|", ", ", " ; ")),
        ("sep=;\nHosts;;\n;;\n" + HOSTS.replace(",", ";") + ";;\n\n", "10.0.0.1-2"),
        ("room,ip\nhall,10.0.0.1\n12 #b,10.0.0.2\n", "10.0.0.1-2"),
        ("name,ips\nweb,10.0.0.1;10.0.0.2\ndb,10.0.0.3\n", "10.0.0.1-3"),
        (HOSTS + 'mail,"10.0.0.3 ; 10.0.0.4",cy\n', "10.0.0.1-4"),
        ("name;ips\nweb, old;10.0.0.1, 10.0.0.2\n", "10.0.0.1-2"),
        (HOSTS + 'gateway,"10.0.0.3, 10.0.0.4",ed\nprinter,,cy\nfax,n/a,di\n', "10.0.0.1-4"),
        (
            HOSTS + "# old,10.0.0.9,cy\nmail,10.0.0.3,see 10.9.9.9\nrack #2,10.0.0.4 # spare, 7\n",
            "10.0.0.1-4",
        ),
        ('ip,note\n10.1.2.3,"two\n# lines"\n#10.1.2.9,x\n10.1.2.4,y\n', "10.1.2.3-4"),
        ("2027-01-04 10:00:01,10.0.0.1,04.01.2027,00:11:22:33:44:55\n", "10.0.0.1"),
        ("ip,name\n10.0.0.5,5.0.0.10.example.com\n", "10.0.0.5"),
        ('# A feed\n{"cidr":"10.1.0.0/16","id":"S1"}\n{"type":"metadata","records":1}\n', "10.1.0.0/16"),
        ('["10.1.2.3", "::1"]', "10.1.2.3 ::1"),
        ('[{"ip": "10.0.0.1 "}, {"ip": ["10.0.0.2"]}, {"ip": "10.0.0.3", "ip": "10.0.0.4"}]', "10.0.0.1-4"),
        ('{"10.0.0.1": {"seen": "often"}, "10.0.0.2": "db"}', "10.0.0.1-2"),
        ('{"Attribute": [{"value": "10.0.0.1|443", "to_ids": true}]}', "10.0.0.1"),
        *((empty, "") for empty in ("", "# none today\n\n", "[]", '{"ips": []}')),
    ],
    ids=short,
)
def test_entries_and_tables_with_one_reading_need_no_choice(tmp_path, data, meant):
    assert read(tmp_path, data) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "choice", "meant"),
    [
        # The same bytes have several meanings.
        ("ip,count\n10.0.0.5,7\n", "ip", "10.0.0.5"),
        ("ip,count\n10.0.0.5,7\n", "ip+count", "10.0.0.5-11"),
        ("10.0.0.0,24\n", "1", "10.0.0.0"),
        ("10.0.0.0,24 # lab\n", "1/2", "10.0.0.0/24"),
        ("10.0.0.5\t10.0.0.9\n", "1..2", "10.0.0.5-9"),
        ("10.0.0.5, 10.0.0.9\n", "all", "10.0.0.5 10.0.0.9"),
        ("IP,Name,Bis\n10.0.0.5,lab,20\n", "IP", "10.0.0.5"),
        ("office,24,10.0.0.0\n", "3/2", "10.0.0.0/24"),
        ("First usable;Last usable\n10.0.0.1;10.0.0.254\n", "First usable..Last usable", "10.0.0.1-254"),
        ("net,name,len\n10.1.0.0,lab,24.0\n10.2.0.0/24,office,\n", "net/len", TWO),
        ("# net,len\n10.1.0.0,/24\n10.2.0.0,/24\n", "net/len", TWO),
        (GATEWAYS, "network/mask", TWO),
        (GATEWAYS, "gateway=alone", "10.1.0.1 10.2.0.1"),
        (FLOWS, "dst", "10.0.0.8/31"),
        (FEED, "dst_ip", "203.0.113.9 203.0.113.12"),
        (ZEEK, "id.resp_h", "10.0.0.2"),
        (REGISTRY, "4+5", "10.0.0.16-63 2001:db8::/48"),
        (INVENTORY, "IP Address=host", "10.0.0.5 10.0.1.0"),
        (INVENTORY, "IP Address=network", "10.0.0.0/24 10.0.1.0/31"),
        ("a:b,a:b,port\n10.0.0.1,10.0.0.2,80\n", "2", "10.0.0.2"),
        # A rival may come late.
        (HOSTS + "10.0.0.3\n10.0.0.4\n", "all", "10.0.0.1-4"),
        (HOSTS + "mail,mail.example,cy\n", "address=skip", "10.0.0.1-2"),
        ("v4,v6\n" + "10.0.0.1,\n" * 1200 + ",2001:db8::1\n", "all", "10.0.0.1 2001:db8::1"),
        ("ip,n\n" + "10.0.0.1,\n" * 1200 + "10.0.0.2,5\n", "ip", "10.0.0.1-2"),
        ("10.0.0.1;10.9.0.1\r\n;10.9.0.2\r\n;;10.9.0.3\r\n", "all", "10.0.0.1 10.9.0.1-3"),
        ("10.0.0.1 ; 10.0.0.2\n", "all", "10.0.0.1-2"),
        (HOSTS + "Total\n", "address=skip", "10.0.0.1-2"),
        ("10.0.0.1\nhost.example\n10.0.0.2\n", "1=skip", "10.0.0.1-2"),
        # Between spaces.
        ("10.1.2.3 web server\n10.1.2.4 mail\n", "1", "10.1.2.3-4"),
        ("127.0.0.1\tlocalhost\n\n::1     localhost loopback\n", "1", "127.0.0.1 ::1"),
        ("10.0.0.1 - 25 attempts\n", "1", "10.0.0.1"),
        ("10.1.0.0 255.255.255.0\n10.2.0.0 0.0.0.255 # lab\n", "1/2", TWO),
        ("Address  Length\n-------  ---\n10.1.0.0    24\n10.2.0.0    24\n", "1/2", TWO),
        ("10.0.0.5 10.0.0.9 pool\n", "1..2", "10.0.0.5-9"),
        # JSON.
        ('[{"len": 24, "net": "10.1.0.0"}, {"len": 24, "net": "10.2.0.0"}]', "net/len", TWO),
        ('{"len": 24, "nets": [{"ip": "10.1.0.0"}, {"ip": "10.2.0.0"}]}', "nets.ip/len", TWO),
        ('{"start": {"ip": "10.0.0.5"}, "end": {"ip": "10.0.0.9"}}', "start.ip..end.ip", "10.0.0.5-9"),
        ('[["10.0.0.5", "10.0.0.9"]]', "1..2", "10.0.0.5-9"),
        (json.dumps({"prefixes": LATE}), "all", "10.0.0.1 2001:db8::1"),
        ('["10.0.0.1", "host.example", "10.0.0.2"]', "1=skip", "10.0.0.1-2"),
        (json.dumps(STIX), "objects.pattern", "10.0.0.1-2 10.0.0.8/30 2001:db8::1"),
    ],
    ids=short,
)
def test_any_other_table_is_refused_with_a_choice_that_gives_its_meaning(tmp_path, data, choice, meant):
    with pytest.raises(AmbiguousList, match="column 1") as refusal:
        read(tmp_path, data)
    assert (typed := f"@{tmp_path}/list:{choice}") in advised(refusal, tmp_path / "list")
    assert Addresses.parse([typed], files=True) == Addresses.parse(meant.split())
    assert Addresses.parse([f":{choice}\n{data}"]) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "choice", "meant"),
    [
        ("rule,src,dst\na,10.0.0.1,10.9.0.1\nb,any,10.9.0.2\n", ":src", "10.0.0.1"),
        ('rule,src\na,10.0.0.1\nb,"servers;10.0.0.2;printers"\n', ":src", "10.0.0.1-2"),
        (REGISTRY + "lab|NZ|asn|64500|1|2001\n", ":4+5", "10.0.0.16-63 2001:db8::/48"),
        (GATEWAYS + "planned,,10.3.0.1\n", ":network/mask", TWO),
        (GATEWAYS + "10.3.0.0,255.255.255.0,planned\n", ":gateway=alone", "10.1.0.1 10.2.0.1"),
        (INVENTORY + "laptop,DHCP\n", ":2=host", "10.0.0.5 10.0.1.0"),
        ("Device,IP\nlink,10.0.1.0\nlaptop,DHCP\nweb,10.0.0.5/24\n", ":IP", "10.0.0.5 10.0.1.0"),
        ("default via 10.1.0.1\n10.1.0.0/24 dev a\n10.2.0.0/24 via 10.1.0.2\n", ":1", TWO),
        ("+---+\n| ip | n |\n+---+\n| 10.0.0.1 | 7 |\n+---+\n1 row\n", ":ip", "10.0.0.1"),
    ],
    ids=short,
)
def test_the_advice_about_a_word_among_addresses_keeps_the_choice(tmp_path, data, choice, meant):
    typed = f"@{save(tmp_path, data)}{choice}"
    with pytest.raises(AmbiguousList, match="is not an address") as refusal:
        Addresses.parse([typed], files=True)
    (typed,) = advised(refusal, tmp_path / "list")
    try:
        found = Addresses.parse([typed], files=True)
    except AmbiguousList as second:
        assert "one host or its network" in second.problem
        found = read(tmp_path, data, f":{next(iter(second.offers))}")
    assert found == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "choice", "meant"),
    [
        (FLOWS, ":2", "10.0.0.8/31"),
        (FLOWS, ":SRC,dst", "10.0.0.1-2 10.0.0.8/31"),
        ("ip,port\n", ":ip", ""),
        ("# none today\n", ":net/len", ""),
        ("network,name\n10.1.0.0/24,lab\n", ":network", "10.1.0.0/24"),
        ("ip,last_seen\n10.0.0.1,1797206400\n", ":ip", "10.0.0.1"),
        ("Prefix,Max Length\n10.1.0.0/16,24\n", ":Prefix", "10.1.0.0/16"),
        ("net,len\n10.1.0.1,24\n", ":net/len=network", "10.1.0.0/24"),
        ("first,last\n10.0.0.5,20\n", ":first..last", "10.0.0.5-20"),
        ('{"data": [{"ip": "10.0.0.1", "score": 9}]}', ":ip", "10.0.0.1"),
    ],
    ids=short,
)
def test_a_choice_is_taken_at_its_word(tmp_path, data, choice, meant):
    assert read(tmp_path, data, choice) == Addresses.parse(meant.split())


@pytest.mark.parametrize(
    ("data", "choice", "message"),
    [
        ("192.0.2.1\n\n192.0.2.256\n", "", "line 3: '192.0.2.256' is not an address"),
        ("192.0.2.1\nhost.example\n", "", "line 2: 'host.example'"),
        ("ip,name\n192.0.2.1,a\n192.0.2,b\n", "", "line 3: '192.0.2'"),
        ("name,ip\nweb,10.0.O.1\ndb,10.0.0.2\n", "", "line 2: '10.0.O.1'"),
        ("10/8\n192.0.2.1\n", "", "line 1: '10/8'"),
        ("http://10.0.0.2/x\n10.0.0.1\n", "", "line 1: 'http"),
        ("192.0.2.010\n", "", "line 1: '192.0.2.010' is octal"),
        ("192.0.2.9-192.0.2.1\n192.0.2.1/33\n", "", "line 1"),
        ("192.0.2.1\n192.0.2.0/33\n", "", "line 2"),
        ("3221225985\n", "", "holds no address"),
        ("<html>\n<p>Not found</p>\n", "", "holds no address"),
        ('{"error": "slow down"}', "", "holds no address"),
        ("10.1.0.0 255.0.255.0\n", ":1/2", "mask 255.0.255.0 has gaps"),
        ('ip,note\n10.1.2.3,"open\n10.1.2.4,x\n', "", "line 2: a quoted cell is not closed"),
        ('{"cidr":"10.1.0.0/16"}\n{"cidr":', "", "line 2: the JSON is damaged"),
        ("[" * 100_000, "", "nested too deeply"),
        ('{"net": ["10.0.0.0", "255.255.255.0"]}', "", "may be a mask"),
        (b"\x1f\x8b\x08\0\0\0\0\0\0", "", "not text"),
        # Nothing that was written is passed over in silence.
        ("Scanners: 10.0.0.1, 10.1.0.7\n", "", "line 1: another column has an address"),
        (HOSTS + "mail,,see 10.0.0.3\n", "", "line 4: another column has an address"),
        (HOSTS + "mail,10.0.0.3 and 10.0.0.4,cy\n", "", "line 4: '10.0.0.3 and 10.0.0.4'"),
        (HOSTS + "#12,10.0.0.3,cy\n", "", "line 4: .*may start a row or a remark"),
        (HOSTS + "Total\n", "", "line 4: 'Total' is not an address"),
        ("10.0.0.0/8\n!10.1.0.0/16\n", "", "line 2: '!' may start a remark, or make an exception"),
        ("1,10.0.0.0/8\n!2,10.1.0.0/16\n", "", "line 2: '!'"),
        ("add set 10.0.0.0/24\nadd set 10.0.0.0/25 nomatch\n", "", "only the first word.*'nomatch'"),
        (json.dumps({"p": "[ipv4-addr:value != '10.0.0.1']"}), ":p", "is not an address"),
        # A choice that its table doesn't bear out.
        (HOSTS + "mail,10.0.0.300,cy\n", ":address=skip", "line 4: '10.0.0.300'"),
        (FLOWS + "10.0.0.3\n", ":dst=skip", "line 5: this row has 1 cells"),
        (HOSTS, ":4", "no column 4.*column 2 'address' has '10.0.0.1'"),
        (HOSTS, ":ip", "'ip' does not name one column"),
        (FLOWS + "web,old,10.0.0.3,10.0.0.4,1\n", ":dst", "line 5: this row has 5 cells"),
        (FLOWS + "10.0.0.3,1\n", ":dst", "line 5: this row has 2 cells"),
        ("    dst       src   gateway\n         10.0.0.1  10.0.1.7\n", ":src", "'src' does not name"),
        ("    dst       src   gateway\n         10.0.0.1  10.0.1.7\n", ":2", "a blank cell would move"),
        ("net,len\n10.1.0.0,24\n10.2.0.0,\n", ":net/len", "line 3: nothing says how far"),
        ("net,len\n10.1.0.0,42\n", ":net/len", "line 2: '10.1.0.0/42'"),
        ("net,len\n10.1.0.0/16,24\n", ":net/len", "doesn't agree"),
        ("net,len\n10.1.0.5,24\n", ":net/len", "one host or its network.*net/len=host"),
        ("first,n\n255.255.255.250,7\n", ":first+n", "not a number of addresses"),
        # Release 0.6.0 applied these columns by itself.
        (GATEWAYS, ":network", "column 2 may say how far.*network/mask"),
        (GATEWAYS.partition("\n")[2], ":1", "column 2 may say how far"),
        ("network,PrefixLength\n10.1.0.0,24\n", ":network", "column 2 may say how far"),
        ("name,vpn_start,vpn_end\na,10.0.0.5,10.0.0.9\n", ":vpn_start", r"vpn_start\.\.vpn_end"),
    ],
    ids=short,
)
def test_a_bad_list_is_refused_with_the_cause(tmp_path, data, choice, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data, choice)


@pytest.mark.parametrize(
    "own",
    [
        *("10.0.0.0", "10.0.0.0/24 ", "10.0.0.1/24", "10.0.0.0/33", "2001:db8::1", "2001:db8::/32"),
        *("::ffff:10.0.0.1", "10.0.0.1:443", "10.0.0.1:x", "10.0.0.0:80/24", "10.0.0.1:10.0.0.9"),
        *("host.example", "10.0.0.1.example", "http://10.0.0.1/", "http://a/;10.0.0.1", "10.0.0.300"),
    ],
)
@pytest.mark.parametrize("headings", ["", "ip,note\n", "ip,length\n"])
@pytest.mark.parametrize("choice", ["", ":1\n", ":1=alone\n", ":1=skip\n"])
def test_the_quick_way_through_plain_rows_changes_nothing(monkeypatch, own, headings, choice):
    def outcome(other):
        try:
            return Addresses.parse([f'{choice}{headings}10.9.0.0/16,a\n{own},"{other}"\n'])
        except HypersumError as error:
            return str(error)

    others = [
        "24",
        " /24",
        "(24)",
        "1,024",
        "0xffffff00",
        "x\n10.0.0.2",
        "fe80::1",
        "a[:]b[:][:]1",
        "::1",
        "web",
    ]
    others += [
        "2027-01-04",
        "see 10.0.0.2",
        "to fe80::1",
        "255.255.0.0",
        " 0.0.0.255",
        "224.0.0.0",
        "10[.]0[.]0[.]2",
    ]
    quick = [*map(outcome, others)]
    monkeypatch.setattr(plain, "plain_entry", lambda _: None)
    monkeypatch.setattr(plain.PlainRows, "is_skipped", lambda *_: False)
    assert quick == [*map(outcome, others)]


@pytest.mark.parametrize(
    ("headings", "row", "choice"),
    [
        ("ip,port,last_online\n", "10.0.0.1,443,2027-01-04\n", ":ip"),
        ("id,ioc\n", '"7", "10.0.0.1:443"\n', ":ioc"),
        ("", "10.0.0.1/32 ; SBL7\n", ""),
        ("ip,org\n", "10.0.0.1,3 Rivers Ltd\n", ""),
        ("ioc,type\n", "10.0.0.1,ip\nhost.example,name\n", ":ioc=skip"),
    ],
)
def test_the_rows_of_usual_feeds_take_the_quick_way(tmp_path, monkeypatch, headings, row, choice):
    monkeypatch.delattr(reader.Table, "_entries")
    assert read(tmp_path, headings + row * 300, choice) == Addresses.parse(["10.0.0.1"])


@pytest.mark.parametrize(
    ("data", "choice", "cell"),
    [
        ("192.0.2.l\n192.0.2.7\n", "", "192.0.2.l"),
        ("address\n198051100009\n192.0.2.7\n", "", "198051100009"),
        ("host;ip\na;198051100009\nb;192.0.2.7\n", ":ip", "198051100009"),
        ("web,192.0.2.l\ndb,192.0.2.7\n", "", "192.0.2.l"),
        ("Rules\nname,source\nr1,any\nr2,192.0.2.7\n", "", "any"),
        ("# name,source\nr1,192.0.2.l\nr2,192.0.2.7\n", "", "192.0.2.l"),
    ],
)
def test_a_bad_cell_above_the_first_address_is_no_title(tmp_path, data, choice, cell):
    with pytest.raises(HypersumError, match=f"'{cell}' is not an address"):
        read(tmp_path, data, choice)


@pytest.mark.parametrize(
    "above",
    [
        "2027 blocklist\n",
        "Hosts, January\n\nip,name\n",
        "Hosts,,\nip,name,site\n",
        "Hosts, January\nip,name,site\n",
        "ip,name\n-,-\n",
    ],
)
def test_titles_and_headings_are_passed_over(tmp_path, above):
    row = "192.0.2.7" + ",a" * above.splitlines()[-1].count(",")
    assert read(tmp_path, above + row) == Addresses.parse(["192.0.2.7"])


def test_typed_words():
    assert Addresses.parse(["10.0.0.1, 10.0.0.2 10.0.0.3 - 10.0.0.4 # lab"]) == Addresses.parse(
        ["10.0.0.1-4"]
    )
    assert Addresses.parse(["0.0.0.0,255.255.255.255"]).count() == 2
    for typed in "10.0.0.0,255.255.255.128", "10.0.0.0 0.0.0.255":
        with pytest.raises(HypersumError, match=r"may be a mask: write 10.0.0.0/"):
            Addresses.parse([typed])
    for blank in "", "\n", ",":
        with pytest.raises(HypersumError, match="not an address"):
            Addresses.parse([blank])


def test_a_mapped_address_means_the_ipv4_one_but_the_whole_block_does_not():
    four = bytes([10, 1, 2, 3])
    for written in "::ffff:10.1.2.3", "::ffff:10.1.2.3\n":
        assert list(Addresses.parse([written]).ranges(4)) == [(four, four)]
    assert not Addresses.parse(["::ffff:0:0/96"]).v4
    assert Addresses.parse(["::ffff:10.1.2.0%ipv6/120"]) == Addresses.parse(["::ffff:10.1.2.0/120"]).family(
        16
    )


def test_lines_are_counted_through_a_long_list_and_an_endless_one_is_refused(tmp_path, monkeypatch):
    with pytest.raises(HypersumError, match="line 20001: 'x'"):
        read(tmp_path, "192.0.2.1\r\n" * 20_000 + "x")
    monkeypatch.setattr(reader, "MAX_LIST_BYTES", 1 << 20)
    with pytest.raises(HypersumError, match="limited to 1 MiB"):
        Addresses.parse(["@/dev/zero"], files=True)


def test_a_zone_is_named_after_its_file_whatever_the_choice(tmp_path):
    zones = parse_zones([f"@{save(tmp_path, GATEWAYS)}:network/mask"], files=True)
    assert zones["list"] == Addresses.parse(TWO.split())


def test_a_file_may_have_a_colon_in_its_name(tmp_path):
    (path := tmp_path / "at 10:00").write_text(FLOWS.replace(",3\n", ",\n"))
    assert Addresses.parse([f"@{path}:src"], files=True) == Addresses.parse(["10.0.0.1-2"])


@pytest.mark.parametrize(
    "table",
    [
        *(f"prefix,{other},name\n10.0.0.0/24,4711,Guest network\n" for other in ("org_id", "country_name")),
        "prefix,geoname_id,Site name\n10.0.0.0/24,4711,Guest network\n",
        "# prefix;vlan;name\n10.0.0.0/24;7;Guest network\n",
        "10.0.0.0/8,Campus\n10.0.0.0/24,Guest,network\n",
        "Guest network\t10.0.0.1\n",
    ],
)
def test_labels_come_from_the_column_that_is_headed_so_or_else_from_all(tmp_path, table):
    assert Labels([save(tmp_path, table)]).of("10.0.0.1") == "Guest network"


@pytest.mark.parametrize(
    ("table", "choice", "neighbours"),
    [
        ("prefix name\n10.0.0.0/24 Guest network\n", "1", "Guest network"),
        ("net,len,site\n10.0.0.0,24,Guest network\n", "net/len", "Guest network"),
        ("Name,Role,IP Address\nGuest network,Server,10.0.0.1/24\n", "IP Address=host", None),
        ("ip,name\n10.0.0.1,Guest network\n10.0.0.2,10.0.0.2\n", "ip", None),
    ],
)
def test_labels_get_the_same_refusals_and_choices(tmp_path, table, choice, neighbours):
    with pytest.raises(AmbiguousList, match="Write --labels") as refusal:
        Labels([path := save(tmp_path, table)])
    assert f"{path}:{choice}" in advised(refusal, path)
    with pytest.raises(AmbiguousList) as of_groups:
        Groups(str(path))
    assert str(of_groups.value) == str(refusal.value).replace("--labels ", "")
    labels = Labels([tmp_path / f"list:{choice}"])
    assert (labels.of("10.0.0.1"), labels.of("10.0.0.9")) == ("Guest network", neighbours)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("10.0.0.0/24\n", "a prefix and a name"),
        ("prefix,name,vlan\n10.0.0.0/24,,7\n", "a prefix and a name"),
        ("prefix,site,name\n10.0.0.0/24,Hall 1, left,lab\n", "more cells than there are headings"),
    ],
)
def test_no_other_cell_stands_in_for_a_label(tmp_path, table, message):
    with pytest.raises(HypersumError, match=message):
        Labels([save(tmp_path, table)])
