"""No address in a list's text is passed over unasked, and text that is no list is refused."""

import json
from itertools import permutations

import pytest

from hypersum.analysis.lists.reader import AmbiguousList, passed_over
from hypersum.analysis.shared.addresses import Addresses
from hypersum.errors import HypersumError
from tests.analysis.stores import publish
from tests.support.analysis.commands import run
from tests.support.analysis.lists import read, save, short

INSIDE = {
    "http://192.0.2.2/a": "192.0.2.2",
    "https://user@192.0.2.2:8443/24": "192.0.2.2",
    "http://192.0.2.2/24": "192.0.2.2",
    "hxxp[:]//192[.]0[.]2[.]2/a": "192.0.2.2",
    "hxxp[://]192[.]0[.]2[.]2/2": "192.0.2.2",
    "192.0.2.2/gate.php": "192.0.2.2",
    "http://[2001:db8::2]:80/": "2001:db8::2",
    "bad.example|192.0.2.2": "192.0.2.2",
    "bad.example|2001:db8::2": "2001:db8::2",
    "ip:192.0.2.2": "192.0.2.2",
    "ip6:2001:db8::/32": "2001:db8::/32",
    "net=192.0.2.16/28": "192.0.2.16/28",
    "(192.0.2.2-192.0.2.4)": "192.0.2.2-4",
    "[network-traffic:dst_ref.value='192.0.2.2']": "192.0.2.2",
}


@pytest.mark.parametrize("text", INSIDE)
@pytest.mark.parametrize(
    ("form", "choice"),
    [
        ("type,value\nip,192.0.2.1\nname,bad.example\nother,%s\n", "all"),
        ('\n\n\n["192.0.2.1", "bad.example", "%s"]', "all"),
    ],
    ids=short,
)
def test_an_address_inside_text_is_taken_or_passed_over_only_at_the_users_word(tmp_path, text, form, choice):
    with pytest.raises(AmbiguousList, match="line 4") as refusal:
        read(tmp_path, form % text, f":{choice}")
    found = [read(tmp_path, form % text, f":{offer}") for offer in refusal.value.offers]
    assert found == [Addresses.parse(["192.0.2.1", INSIDE[text]]), Addresses.parse(["192.0.2.1"])]


@pytest.mark.parametrize("text", INSIDE)
def test_nor_is_it_lost_in_a_file_of_one_column(tmp_path, text):
    found = advised(tmp_path, f"192.0.2.1\nbad.example\n{text}\n", ":all")
    assert found == Addresses.parse(["192.0.2.1", INSIDE[text]])


@pytest.mark.parametrize("text", INSIDE)
@pytest.mark.parametrize(
    ("form", "column"),
    [("type,value\nip,192.0.2.1\nother,%s\n", "value"), ("192.0.2.1\nbad.example\n%s\n", "1")],
)
def test_skip_passes_it_over_and_says_where(tmp_path, caplog, text, form, column):
    assert read(tmp_path, form % text, f":{column}=inside") == Addresses.parse(["192.0.2.1", INSIDE[text]])
    for word in "plain", "skip":
        assert not caplog.messages
        assert read(tmp_path, form % text, f":{column}={word}") == Addresses.parse(["192.0.2.1"])
    assert f"line 3: passed over the address in {text!r}" in caplog.text


@pytest.mark.parametrize(
    "feed", ["bad.example\nworse.example\n", "# ioc\nbad[.]example\n", "http://192.0.2.7/a\n", "ab" * 16]
)
def test_a_feed_may_have_only_what_is_skipped(tmp_path, feed):
    assert read(tmp_path, feed, ":1=skip") == Addresses()


@pytest.mark.parametrize("form", ["%s\n", "site,nets\nlab,%s\nhq,-\n"])
@pytest.mark.parametrize(
    ("text", "hosts", "networks"),
    [
        ("url=192.0.2.8/2", "192.0.2.8", "192.0.0.0/2"),
        ("192.0.2.2/2/login.php", "192.0.2.2", "192.0.0.0/2"),
        ("10.1.0.0/16/10.3.0.0/16", "10.1.0.0,10.3.0.0", "10.1.0.0/16,10.3.0.0/16"),
        ("2001:db8::/32?", "2001:db8::", "2001:db8::/32"),
        *(
            (f"192.0.2.4/30{rest}", "192.0.2.4", "192.0.2.4/30")
            for rest in ("?a=b", "?", "/", "-a", ".sh", "x")
        ),
    ],
)
def test_a_length_inside_text_that_may_be_a_path_is_asked_about(tmp_path, form, text, hosts, networks):
    with pytest.raises(AmbiguousList, match="one host or its network") as refusal:
        read(tmp_path, form % text, ":all=inside")
    found = [read(tmp_path, form % text, f":{offer}") for offer in refusal.value.offers]
    assert found == [Addresses.parse([hosts]), Addresses.parse([networks])]


@pytest.mark.parametrize("form", ["10.9.0.0/16\n%s\n", "site,nets\nhq,10.9.0.0/16\nlab,%s\n"])
@pytest.mark.parametrize("text", ["%s / %s", "%s and %s.", "(%s) lab@%s"])
def test_two_entries_in_one_text_are_both_taken_whole(tmp_path, form, text):
    for pair in permutations(["10.1.0.0/16", "10.3.0.0/16", "10.4.0.1", "2001:db8:1::/48", "2001:db8::1"], 2):
        assert read(tmp_path, form % (text % pair), ":all=inside") == Addresses.parse(["10.9.0.0/16", *pair])


@pytest.mark.parametrize("remark", ["  # was", " #was", "# was", " // was", " ; was", ": #"])
def test_a_remark_after_a_name_selects_nothing(tmp_path, remark):
    assert read(tmp_path, f"10.0.0.1\nscanner.example{remark} 10.0.0.9\n", ":all") == Addresses.parse(
        ["10.0.0.1"]
    )


def advised(tmp_path, data, choice):
    """Follow the refusals' advice, with `all` if that is offered."""
    for _ in range(3):
        try:
            return read(tmp_path, data, choice)
        except AmbiguousList as refusal:
            choice = ":all" if "all" in refusal.offers else f":{next(iter(refusal.offers))}"
    return None


@pytest.mark.parametrize(
    "text", ["5.0.0.10.in-addr.arpa", "1.3.6.1.4.1.x", "v1.2.3.4", "12:30:45", "00:11:22:33:44:55", "a::b c"]
)
def test_text_that_only_resembles_an_address_is_passed_over(tmp_path, text):
    assert read(tmp_path, f"ip,note\n192.0.2.1,see {text}\n", ":all") == Addresses.parse(["192.0.2.1"])


@pytest.mark.parametrize(
    "row",
    [
        "ExitNode 0ABC\nPublished 2026-03-01 10:00:00\nExitAddress %s 2026-03-01 10:00:00",
        "     12 %s",
        "  - %s",
        '  - "%s"  # not 10.9.9.9',
        "deny %s;",
        "add blocked %s timeout 300",
        "-A INPUT -s %s/32 -j DROP",
        "Nmap scan report for web.example (%s)",
        "Rule #5 %s",
        "http://%s/a#b",
        '"7","2026-03-01 10:00:00","http://%s:81/i","online"',
    ],
)
def test_a_feed_of_words_has_a_way_in(tmp_path, row):
    listed = ["192.0.2.7", "198.51.100.21"]
    assert advised(tmp_path, "".join(f"{row % address}\n" for address in listed), "") == Addresses.parse(
        listed
    )


def test_a_column_of_urls_can_be_chosen(tmp_path):
    feed = "id,url,reporter\n7,http://192.0.2.7/a,via 10.0.0.1\n8,http://bad.example/,x\n"
    assert read(tmp_path, feed, ":url=inside") == Addresses.parse(["192.0.2.7"])


@pytest.mark.parametrize("choice", [":all", ":all=inside", ":all=plain"])
@pytest.mark.parametrize("line", ["network 10.0.0.0 255.255.255.0", "subnet 10.0.0.0 netmask 255.255.255.0"])
def test_a_network_and_its_mask_never_become_two_hosts(tmp_path, line, choice):
    with pytest.raises(HypersumError, match="may be a mask"):
        read(tmp_path, f"{line}\n", choice)


@pytest.mark.parametrize(
    "choice", ["", ":1", ":3", ":1/2", ":all", ":1=skip", ":all=skip", ":all=inside", ":ip", ":ip=skip"]
)
@pytest.mark.parametrize(
    "page",
    [
        "<html>\n<head><title>429 Too Many Requests</title></head>\n</html>\n",
        "<!DOCTYPE html>\n<p>Your address is\n192.0.2.7\n</p>\n",
        "Too Many Requests\n",
        "error,try again later\n",
        json.dumps({"error": "slow down", "status": 429}),
        json.dumps({"message": "slow down", "documentation_url": "https://feed.example/limits"}),
        "Error 429\nToo Many Requests\nhttps://feed.example/limits\n",
    ],
    ids=short,
)
def test_an_error_page_is_no_empty_list(tmp_path, page, choice):
    with pytest.raises(HypersumError, match="list"):
        read(tmp_path, page, choice)


def test_rows_below_a_named_heading_are_data_even_if_none_has_an_address(tmp_path):
    with pytest.raises(AmbiguousList, match=r"line 2: 'bad\.example' is not an address"):
        read(tmp_path, "n,ip\n1,bad.example\n", ":ip")
    assert read(tmp_path, "n,ip\n1,bad.example\n", ":ip=skip") == Addresses()
    assert read(tmp_path, "src,dst,packets\nunaddressed,llc,4\n", ":dst") == Addresses()
    assert read(tmp_path, '{"made": "today", "ips": []}', ":ips") == Addresses()


@pytest.mark.parametrize("choice", ["", ":1", ":all"])
def test_a_name_that_passes_for_a_heading_is_told(tmp_path, caplog, choice):
    one = Addresses.parse(["10.0.0.1"])
    assert read(tmp_path, "Our hosts\nip\n10.0.0.1\n", choice) == one
    assert read(tmp_path, "ip.src\n10.0.0.1\n", ":ip.src") == one
    assert not caplog.messages
    assert read(tmp_path, text := "# feed\na.example\nb[.]example\n10.0.0.1\n", choice) == one
    assert "line 2: took 'a.example' and 1 more for a heading" in caplog.text
    assert "line 2: took 'a.example'" in passed_over(text)[0]


def test_a_hunt_says_that_it_watches_nothing(tmp_path):
    store = publish(tmp_path, {("2026-03-01", 1): {("10.0.0.1", "10.0.0.2"): 1}})
    feed = save(tmp_path, "# none today\n")
    assert "--watch: the list has no address" in run(store, f"hunt 2026-03-01 --watch @{feed}").stderr


@pytest.mark.parametrize("cell", ["pair 10.1.0.1/10.1.0.2", "10.1.0.1/10.1.0.2"])
def test_an_address_after_a_slash_is_no_mask(tmp_path, cell):
    table = f"site,routers\nsouth,10.8.0.1/24\nwest,at 10.9.0.1/255.255.255.0\neast,{cell}\n"
    hosts = Addresses.parse(["10.8.0.1", "10.9.0.1", "10.1.0.1", "10.1.0.2"])
    assert read(tmp_path, table, ":routers=host=inside") == hosts
    with pytest.raises(AmbiguousList, match="has one inside"):
        read(tmp_path, f"site,routers\nsouth,10.8.0.1/24\neast,{cell}\n", ":routers=host")


@pytest.mark.parametrize("choice", [":1=skip", ":1=plain", ":all=skip"])
@pytest.mark.parametrize("more", ["", ",seen"])
@pytest.mark.parametrize("first", ["Rate limit exceeded", "Forbidden", "url"])
def test_text_with_no_address_has_only_the_heading_that_the_choice_names(tmp_path, first, more, choice):
    text = f"{first}{more}\nhttps://feed.example/help{more}\n"
    with pytest.raises(HypersumError, match=r"holds no address.*by its heading"):
        read(tmp_path, text, choice)
    assert read(tmp_path, text, f":{first}=skip") == Addresses()


@pytest.mark.parametrize("mark", ",;")
def test_an_error_above_a_url_with_a_separator_is_no_empty_list(tmp_path, mark):
    with pytest.raises(HypersumError, match="holds no address"):
        read(tmp_path, f"Rate limit exceeded\nhttps://feed.example/help?on=limits{mark}keys\n", ":1=skip")


@pytest.mark.parametrize(
    "line", ["a.example:443", "a.example/x.exe", "*.a.example", "a.xn--p1ai", "a.example b.example"]
)
def test_a_name_in_any_form_that_passes_for_a_heading_is_told(line):
    assert "for a heading" in "".join(passed_over(f"{line}\n10.0.0.1\n"))


@pytest.mark.parametrize("title", ["", "Today's feed\n\n"])
@pytest.mark.parametrize("names", ["", "bad.example\n", "bad.example\nhttps://worse.example/a\n"])
@pytest.mark.parametrize("addresses", [[], ["192.0.2.1"]], ids=len)
def test_a_chosen_heading_reads_a_feed_of_one_column_on_every_day(tmp_path, title, names, addresses):
    feed = f"{title}indicator\n{names}" + "\n".join(addresses)
    assert read(tmp_path, feed, ":indicator=skip") == Addresses.parse(addresses)


def test_a_name_below_the_chosen_heading_is_data(tmp_path):
    with pytest.raises(HypersumError, match=r"line 2: 'bad.example' is not an address.*indicator=skip"):
        read(tmp_path, "indicator\nbad.example\n192.0.2.1\n", ":indicator")
