"""A page says when its day is incomplete, replaced or deleted, and mends what failed."""

import time

import pytest

from hypersum.build import build
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.analysis.stores import pcap
from tests.client.commands import wait_for as eventually
from tests.console.browsing import click, console, link, open_link, sign_in, texts, wait_for
from tests.support.console.running import MONDAY, TUESDAY, admin, cluster, running, send  # noqa: F401

# ruff: noqa: F811


def block(browser, *patterns):
    browser.execute_cdp_cmd("Network.enable", {})
    browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": list(patterns)})


@pytest.fixture(autouse=True)
def unblocked(browser):
    yield
    block(browser)


def test_filling_says_that_a_day_was_published_before_its_end(browser, admin, running, today):
    send(admin, today, 3)
    admin.publish(today)
    sign_in(browser, running, "view=filling")
    wait_for(browser, ".figures", "Packets included3")
    assert "before the day had ended" in "".join(texts(browser, ".caveat"))
    assert texts(browser, "#version.unfinished") == ["version 1"]


def test_so_far_is_followed_after_an_early_publication(browser, admin, running, today):
    send(admin, today, 3)
    admin.publish(today)
    sign_in(browser, running, "version=so-far")
    wait_for(browser, ".figures", "Packets3L")
    assert link(browser)["version"] == "so-far"
    send(admin, today, 4)
    admin.publish(today)
    wait_for(browser, ".figures", "Packets7L")
    assert (link(browser)["version"], texts(browser, "#version")) == ("so-far", ["so far · 2 files"])


def test_the_day_that_is_compared_against_is_marked_when_superseded(browser, admin, running):
    for day in MONDAY, TUESDAY:
        send(admin, day, 3)
        admin.publish(day)
    sign_in(browser, running, "view=compare")
    wait_for(browser, ".compared .badge", "version 1")
    send(admin, MONDAY, 4)
    admin.publish(MONDAY)
    wait_for(browser, ".compared .badge.unfinished", "version 1, superseded")
    assert texts(browser, "#version") == ["version 1"]
    click(browser, ".caveat a", "Version 2")
    wait_for(browser, ".totals tr", "Packets37-4")

    open_link(browser, running, "view=compare&against_version=9")
    click(browser, ".content a", "Open the newest version")
    wait_for(browser, ".totals tr", "Packets37-4")


@pytest.mark.parametrize("published_again", [False, True])
def test_a_deleted_version_is_never_shown_as_current(browser, admin, running, published_again):
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    sign_in(browser, running)
    wait_for(browser, ".figures", "Packets3L")
    # Selected text holds the page as it is, and it misses the moment when the day isn't there.
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('.figures'))")
    block(browser, "*api/days")
    wait_for(browser, ".outage", "Not live")
    admin.call(api.Delete(MONDAY))
    send(admin, MONDAY, 4)
    if published_again:
        admin.publish(MONDAY)
    block(browser)
    wait_for(browser, "#version.unfinished", "version 1, deleted")
    wait_for(browser, ".caveat", f"{MONDAY} has been deleted")
    browser.execute_script("getSelection().empty()")
    click(browser, ".content a", "Open the newest version")
    wait_for(browser, ".figures", "Packets4L")


def test_an_idle_page_says_that_its_day_was_deleted(browser, admin, running):
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    sign_in(browser, running)
    wait_for(browser, ".figures", "Packets3L")
    admin.call(api.Delete(MONDAY))
    wait_for(browser, ".content a", "Open the newest version")
    assert texts(browser, "#version.unfinished") == ["version 1, deleted"]
    assert f"{MONDAY} has been deleted" in "".join(texts(browser, ".caveat"))
    assert "deleted" in "".join(texts(browser, ".content .failure"))


def test_so_far_still_says_that_its_day_was_deleted_when_that_fills_again(browser, admin, running, today):
    send(admin, today, 3)
    admin.publish(today)
    sign_in(browser, running, f"day={today}&version=so-far")
    wait_for(browser, ".figures", "Packets3L")
    admin.call(api.Delete(today))
    send(admin, today, 4)
    admin.publish(today)
    wait_for(browser, ".figures", "Packets4L")
    assert texts(browser, "#version.unfinished") == ["deleted, now so far · 1 file"]
    assert f"{today} has been deleted" in "".join(texts(browser, ".caveat"))


def test_a_withdrawn_sign_off_reaches_an_open_page(browser, admin, running):
    admin.call(api.SetTap("east", listed=True, silence_s=DAY_S))
    send(admin, MONDAY, 3)
    admin.call(api.SignOff("east", MONDAY), busy_s=30)
    admin.publish(MONDAY)
    sign_in(browser, running)
    wait_for(browser, ".figures", "Packets3L")
    assert texts(browser, ".caveat") == []
    admin.call(api.WithdrawSignOff("east", MONDAY), busy_s=30)
    wait_for(browser, ".caveat", "no sign-off from east")
    assert "no sign-off from east" in "".join(running.get("filling", day=MONDAY)[1]["caveats"])


def test_a_failed_panel_is_asked_for_again(browser, admin, running):
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    block(browser, "*api/overview")
    sign_in(browser, running)
    wait_for(browser, ".content .failure", "can't be reached")
    block(browser)
    wait_for(browser, ".figures", "Packets3L")


@pytest.mark.parametrize("as_appends", [True, False])
def test_filling_has_one_row_for_a_file_that_grew(browser, admin, running, tmp_path, as_appends):
    packets = [(start_s(MONDAY) + n, "10.0.0.1", "10.0.0.2", 200) for n in range(3)]
    admin.call(api.SetTap("east", listed=True, silence_s=DAY_S))
    (path := tmp_path / "one.pcap").touch()
    chain = Chain(path, Past.GROWING)
    for count in 1, 2, 3:
        with path.open("ab") as file:
            file.write(pcap(packets[:count])[file.tell() :])
        if as_appends:
            append = chain.cut(closed=count == 3)
            chain.advance(append, admin.upload("east", path.name, append.body, parent=append.parent))
        else:
            admin.upload("east", path.name, path)
    admin.upload("east", "one.pcap", pcap([(start_s(MONDAY) + 9, "10.0.0.3", "10.0.0.2", 5)]))
    admin.call(api.SignOff("east", MONDAY), busy_s=30)
    admin.publish(MONDAY)
    sign_in(browser, running, "view=filling")
    wait_for(browser, ".figures", "Packets included605")
    assert texts(browser, ".files tbody tr") == [f"eastone.pcap#0included{n}" for n in (5, 600)]
    assert (texts(browser, ".figures dd")[2], texts(browser, "#version:not(.unfinished)")) == (
        "2",
        ["version 1"],
    )


def test_a_day_from_a_wrong_clock_takes_no_page_over(browser, admin, running):
    future = time.strftime("%F", time.gmtime(time.time() + 3000 * DAY_S))
    for day in MONDAY, future:
        send(admin, day, 3)
        admin.publish(day)
    send(admin, TUESDAY, 4)
    eventually(lambda: len(running.get("days")[1]) == 3, "three days")
    sign_in(browser, running, "view=filling")
    wait_for(browser, ".figures")
    assert texts(browser, "header option:checked") == [f"{TUESDAY} (filling)"]
    assert texts(browser, ".close h2") == [f"The close of {MONDAY}, version 1"]
    open_link(browser, running)
    wait_for(browser, ".figures")
    assert texts(browser, "header option:checked") == [MONDAY]


def test_a_folder_that_is_built_again_with_as_many_packets_is_another_day(browser, tmp_path):
    for name, src in {"store": "10.1.1.1", "new": "10.2.2.2"}.items():
        (tap := tmp_path / src / "east").mkdir(parents=True)
        (tap / "a.pcap").write_bytes(pcap([(start_s(MONDAY), src, "10.9.9.9", 5)]))
        build([tap], tmp_path / name, jobs=1)
    with console(tmp_path / "store") as running:
        sign_in(browser, running)
        wait_for(browser, ".fan-out", "10.1.1.1")
        browser.execute_script("getSelection().selectAllChildren(document.querySelector('.figures'))")
        block(browser, "*api/days")
        wait_for(browser, ".outage", "Not live")
        (tmp_path / "store").rename(tmp_path / "old")
        (tmp_path / "new").rename(tmp_path / "store")
        block(browser)
        wait_for(browser, "#version.unfinished", "version 1, deleted")
        browser.execute_script("getSelection().empty()")
        wait_for(browser, ".fan-out", "10.2.2.2")
        (tap / "b.pcap").write_bytes(pcap([(start_s(MONDAY) + 9, "10.3.3.3", "10.9.9.9", 2)]))
        build([tap], tmp_path / "store", jobs=1)
        wait_for(browser, ".caveat a", "Version 2")
        assert "has been deleted" in "".join(texts(browser, ".caveat"))


@pytest.fixture
def signed(admin):
    """A published day that both of its taps have signed off."""
    for number, tap in enumerate(["east", "west"]):
        admin.call(api.SetTap(tap, listed=True, silence_s=DAY_S))
        admin.upload(tap, "a.pcap", pcap([(start_s(MONDAY), f"10.0.0.{number}", "10.9.9.9", 3 + number)]))
        admin.call(api.SignOff(tap, MONDAY), busy_s=30)
    admin.publish(MONDAY)


@pytest.mark.parametrize("seen_before", [False, True])
def test_one_tap_is_shown_while_another_has_not_signed_off(browser, admin, running, signed, seen_before):
    if seen_before:
        assert running.get("pin", day=MONDAY)[1]["caveats"] == []
    admin.call(api.WithdrawSignOff("west", MONDAY), busy_s=30)
    sign_in(browser, running, "tap=east")
    wait_for(browser, ".figures", "Packets3L")
    assert texts(browser, ".content .failure") == []
    # The findings are those of all taps.
    assert "no sign-off from west" in "".join(texts(browser, ".caveat"))


def test_a_withdrawn_sign_off_reaches_a_page_that_is_in_use(browser, admin, running, signed):
    sign_in(browser, running)
    wait_for(browser, ".figures", "Packets7L")
    browser.find_element("name", "src").send_keys("10.0.")
    admin.call(api.WithdrawSignOff("west", MONDAY), busy_s=30)
    wait_for(browser, ".caveat", "no sign-off from west")
    assert browser.find_element("name", "src").get_property("value") == "10.0."


def test_filling_says_that_its_day_was_deleted(browser, admin, running, signed):
    sign_in(browser, running, f"view=filling&day={MONDAY}")
    wait_for(browser, ".figures", "Packets included7")
    admin.call(api.Delete(MONDAY))
    wait_for(browser, "#version.unfinished", "deleted, now not published")
    wait_for(browser, ".caveat", f"{MONDAY} has been deleted")
    send(admin, MONDAY, 4)
    admin.publish(MONDAY)
    wait_for(browser, ".figures", "Packets included4")
    wait_for(browser, "#version.unfinished", "deleted, now version")


def test_filling_with_no_day_in_its_link_stays_with_a_deleted_day(browser, admin, running, signed):
    sign_in(browser, running, "view=filling")
    wait_for(browser, ".figures", "Packets included7")
    admin.call(api.Delete(MONDAY))
    wait_for(browser, ".caveat", f"{MONDAY} has been deleted")
    send(admin, MONDAY, 4)
    admin.publish(MONDAY)
    wait_for(browser, "#version.unfinished", "deleted, now version")
    send(admin, TUESDAY, 5)
    admin.publish(TUESDAY)
    wait_for(browser, ".figures", "Packets included5")


@pytest.mark.parametrize("fragment", ["", f"&day={MONDAY}"])
def test_filling_tells_of_a_deletion_during_an_outage(browser, admin, running, signed, fragment):
    sign_in(browser, running, f"view=filling{fragment}")
    wait_for(browser, ".figures", "Packets included7")
    block(browser, "*api/days")
    wait_for(browser, ".outage", "Not live")
    admin.call(api.Delete(MONDAY))
    send(admin, MONDAY, 4)
    admin.publish(MONDAY)
    block(browser)
    wait_for(browser, "#version.unfinished", "deleted, now version")
    assert f"{MONDAY} has been deleted" in "".join(texts(browser, ".caveat"))
