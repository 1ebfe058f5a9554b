"""Whatever looks like an address is selected, or is ruled out for all to see, or stops the command."""

import json
from random import Random

import pytest

from hypersum.analysis.addresses import Addresses
from hypersum.errors import HypersumError
from tests.analysis.test_list_rules import selected
from tests.analysis.test_lists import read

HOST = {"ip": "192.0.2.1"}


@pytest.mark.parametrize(
    "data",
    [
        *(
            json.dumps(document)
            for net in ("10/8", "172.16/12", "deny 10.0.0.0/8", "10.x.x.x", "10.0.1.x/24")
            for document in (
                [net, "192.0.2.1"],
                [HOST, {"ip": net}],
                {"hosts": [HOST], "others": [{"rule": net}]},
                {"hosts": ["192.0.2.1"], "others": [net]},
                {"192.0.2.1": "web", net: "lab"},
            )
        ),
        '{"lab": "10/8", "web": "192.0.2.1"}',
        '{"10.0.0.1": {"key": "10.0.0.2"}}',
        *(json.dumps([HOST, {"address": value}]) for value in ("10,0,1,5", 167772421)),
        *(f"10.0.0.1,{cell}\n" for cell in ("10/8", "172.16/12", "10.x.x.x", "2001:db8::g", ".2")),
        *(f"ip,name\n{row}\n" for row in ("10.0.0.1 10/8,a", "10.0.0.1,a\n,10/8", '"10.0.0.1, .2",a')),
        "ip,other\n10.0.0.1,10.0.0.2 spare\n10.0.0.3,x\n10.0.0.4,y\n",
        "a,b,10/8\n10.0.0.1\n",
        "unaddressed,see 10.0.0.2\nb,10.0.0.1\n",
    ],
)
def test_what_looks_like_an_address_is_not_passed_over(tmp_path, data):
    with pytest.raises(HypersumError, match=r"line \d: "):
        read(tmp_path, data)


@pytest.mark.parametrize(
    "data",
    [
        *(f"n,ip\n1,10.0.0.1\n{n},10.0.0.2\n".replace(",", mark) for n in ("#", "####") for mark in ",;\t|"),
        *(f"10.0.0.1\n{row}\n" for row in ("#N/A 10.0.0.2", "#N/A,10.0.0.2", "#,10.0.0.2")),
        *(f"10.0.0.1{rest}\n" for rest in (" #N/A 10.0.0.2", "#53 10.0.0.2#53", "#53,10.0.0.2#53")),
    ],
)
def test_a_hash_that_may_be_a_cell_hides_no_address(tmp_path, data):
    with pytest.raises(HypersumError, match=r"line \d: .*may be a cell"):
        read(tmp_path, data)


@pytest.mark.parametrize(
    ("data", "column"),
    [
        *((f"{names}10.0.0.0,255.255.255.0\n10.1.0.0,\n", "") for names in ("", "ip,mask\n")),
        *((f"network,mask\n10.0.0.0,24\n{row}\n", "") for row in ("10.1.0.64,", "10.1.0.0")),
        ("ip,mask\n10.1.0.0,\n", ""),
        *((f"name,{name},mask\nlab,10.1.0.128,\n", "") for name in ("network", "Subnet")),
        ("first,last\n10.0.0.0,10.0.0.255\n10.1.0.0,\n", ""),
        *((f"ip,{name}\n10.0.0.0,24\n", "") for name in ("Subnet Mask ID", "Prefix ID")),
        ("from,to,byte limit\n10.0.0.5,10.0.0.99,100\n", ":from"),
        ("from,to,bytes\n10.0.0.0,10.0.0.127,100\n", ":from"),
        ("from,to,bytes\n10.0.0.5,10.0.0.99,100\n10.0.1.5,10.0.1.99,7\n", ":from"),
        ("von,bis\n10.255.255.200,11.0.0.9\n", ":von"),
        ("10.0.0.1 until 20\n", ""),
        *((f"IP,Range\n10.0.0.{n},10-50\n", "") for n in (0, 10)),
        *((f"Address,End\n2001:db8::10,{end}\n", "") for end in ("150", "ff")),
        ("#,Name,IP\n1,web,10.0.0.5\n\n#,Size,IP\n1,24,10.0.1.0\n", ""),
        ("Site inventory,,,\n,,,\n#,Name,Address,End\n1,pool,10.0.0.10,50\n", ""),
        ("# Internal IP list, by VLAN id\n10.0.0.0,24\n", ""),
        ("# Scanner IP list, from the SOC\n10.0.0.1,web\n10.0.0.2,also 10.0.0.3\n", ""),
    ],
)
def test_an_entry_that_may_lack_its_extent_is_refused(tmp_path, data, column):
    with pytest.raises(HypersumError, match=r"line \d: "):
        read(tmp_path, data, column)


@pytest.mark.parametrize(
    ("data", "column"),
    [
        ("date,ip,port,cvss,note\n10/8,10.0.0.1,1/8,9.8/10,was 10.9.9.9\n", ""),
        ("10.0.0.1,07/Jan/2027:16:31:55,10/8/2026,24/7,aa:bb:cc:dd:ee:ff,std::map,HTTP/1.1,Gi1/8\n", ""),
        ("#\n#,a\n#\t10.0.0.2\n#web 10.0.0.2\n10.0.0.1#53\n10.0.0.1 #2 was 10/8\n", ""),
        ("ip,mask\n10.0.0.1,\n", ""),
        ("ip,other\n10.0.0.1,10/8\n", ":ip"),
        ("from,to,bytes\n10.0.0.1,10.0.0.9,5\n10.0.0.1,10.0.0.53,7\n", ":from"),
        (json.dumps({"description": "from 10.9.9.9", "hosts": [{"ip": "10.0.0.1", "why": "hit 10/8"}]}), ""),
        (json.dumps([{"ip": "10.0.0.1"}, {"rule": "deny 10/8"}]), ":ip"),
    ],
)
def test_what_is_no_address_or_is_ruled_out_stops_nothing(tmp_path, data, column):
    assert read(tmp_path, data, column) == Addresses.parse(["10.0.0.1"])


def test_json_may_give_a_mask_and_a_length_under_one_key(tmp_path):
    rows = [{"ip": "10.3.0.0", "mask": "255.255.0.0"}, {"ip": "2001:db8::", "mask": "/48"}]
    assert read(tmp_path, json.dumps(rows)) == Addresses.parse(["10.3.0.0/16", "2001:db8::/48"])


@pytest.mark.parametrize(
    ("data", "meant"),
    [
        ("Site inventory,,,\n#,Name,Size,Network\n1,office,24,10.0.0.0\n", "10.0.0.0/24"),
        (" # | Name | Size | Network\n---+------+------+---\n 1 | pool | 24   | 10.0.0.0\n", "10.0.0.0/24"),
        ("#,Name,Prefix length,Address,Notes\n1,a,24,10.0.0.0\n2,b,24,10.0.1.0,new\n", "10.0.0.0/23"),
        ('#,"Name, site",Prefix length,Address\n1,pool,24,10.0.0.0\n', "10.0.0.0/24"),
        ("#,Name,IP\n1,web,10.0.0.5\n#,Name,IP\n2,db,10.0.0.6\n", "10.0.0.5-6"),
        ("# No, Prefix length, IP address\n1, 24, 10.0.0.0\n", "10.0.0.0/24"),
        ("# Scanner IP list, from the SOC\n10.0.0.7, 10.0.0.9\n10.0.1.3\n", "10.0.0.7 10.0.0.9 10.0.1.3"),
        ("# Blocked IP ranges, updated daily\n10.0.0.0,10.0.0.255\n", "10.0.0.0/24"),
    ],
)
def test_headings_after_a_hash_are_told_from_remarks(tmp_path, data, meant):
    assert read(tmp_path, data) == Addresses.parse(meant.split())


DRESSES = ["{}"] * 30 + ["{} spare", "deny {}", "http://{}/x", "<{}>", "a={}", "({})", "{}#53", "x and {}"]
FILLERS = ["web", "db", "", "#", "#N/A", "####", "#7", "2027-01-04", "n/a", "unaddressed"]


class Writer:
    """It remembers each address that it has written where nothing rules it out."""

    def __init__(self, random):
        self.random, self.named = random, []

    def entry(self, *, is_ruled_out=False, dresses=DRESSES):
        n = self.random.randrange(5, 250, 4)
        whole = [f"{n}.2.{n}.{n}", f"{n}.3.0.0/16", f"2001:db8:{n}::{n}", f"{n}[.]4[.]1[.]{n}", f"{n}.5.*"]
        text = meant = self.random.choice(whole)
        if self.random.random() < 0.07:
            text, meant = self.random.choice(
                [(f"{n}/8", f"{n}.*"), (f"{n}.6/16", f"{n}.6.*"), (f"{n}.7.1.x", f"{n}.7.1.*")]
            )
            dresses = [dress for dress in dresses if "/" not in dress]
        self.named += [meant] * (not is_ruled_out)
        return self.random.choice(dresses).format(text)

    def table(self):
        random, mark = self.random, self.random.choice(",;\t| ")
        names = random.sample(["ip", "Address", "name", "note"], random.randint(1, 4))
        is_headed = random.random() < 0.6
        lines = [mark.join(names)] * is_headed
        for _ in range(random.randint(1, 4)):
            cells = [self._cell(name, is_headed) for name in names[: random.choice([1, *[4] * 9])]]
            if mark in " \t":  # After a space, these would start a true remark.
                cells = [cell if cell == "#N/A" else cell.lstrip("#") for cell in cells]
            if mark == ";" and not cells[0]:
                cells[0] = "web"
            lines.append(mark.join(cells))
            if random.random() < 0.2:
                lines.append(f"# {self.entry(is_ruled_out=True)}")
        return "\n".join(lines) + "\n"

    def _cell(self, name, is_headed):
        if self.random.random() < (0.1 if name in ("ip", "Address") else 0.85):
            return self.random.choice(FILLERS)
        if is_headed and name == "name":  # A heading rules out only what is amid its text.
            return self.entry(dresses=["{}", "{} spare"])
        return self.entry(is_ruled_out=is_headed and name == "note")

    def value(self, depth):
        random = self.random
        kind = random.choice(["text", "list", "object", "keyed"] if depth else ["text"])
        if kind == "list":
            return [self.value(depth - 1) for _ in range(random.randint(1, 3))]
        if kind == "keyed":
            return {self.entry(): random.choice(["web", {"seen": 3}, {"key": "db"}]) for _ in range(2)}
        if kind == "object":
            found = {key: self.value(depth - 1) for key in random.sample(["ip", "hosts", "src", "net"], 2)}
            return found | ({"note": self.entry(is_ruled_out=True)} if random.random() < 0.2 else {})
        return self.entry() if random.random() < 0.7 else random.choice(["web", None, True, "a.example"])

    def document(self):
        return "\n".join(json.dumps({"hosts": self.value(3)}) for _ in range(self.random.randint(1, 2)))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("write", [Writer.table, Writer.document])
def test_every_address_in_a_generated_list_is_accounted_for(write, seed):
    random, taken = Random(seed), 0
    for _ in range(2000):
        text = write(writer := Writer(random))
        if (found := selected(text)) is not None:
            both = Addresses.of([*found.ranges(), *Addresses.parse(writer.named).ranges()])
            assert found == both, text
            taken += 1
    assert taken > 300
