"""Pages that are left open while the cluster changes, stops, or stops accepting their token."""

import os
import secrets
import signal

import pytest
from selenium.webdriver.support.wait import WebDriverWait

from hypersum.deploy import local
from hypersum.protocol import api
from tests.client.commands import wait_for as eventually
from tests.console.browsing import click, console, enter, link, open_link, sign_in, texts, wait_for
from tests.support.console.running import MONDAY, TUESDAY, admin, cluster, running, send  # noqa: F401


def test_filling_recovers_from_an_empty_cluster_and_moves_on_to_a_new_day(browser, admin, running):  # noqa: F811
    sign_in(browser, running, "view=filling")
    wait_for(browser, ".empty", "no days yet")
    send(admin, MONDAY, 3)
    wait_for(browser, ".files td", "3.pcap")
    send(admin, TUESDAY, 4)
    wait_for(browser, ".files td", "4.pcap")
    assert texts(browser, "header option:checked") == [f"{TUESDAY} (filling)"]


def test_filling_recovers_when_a_stopped_cluster_starts(browser, cluster, admin):  # noqa: F811
    send(admin, MONDAY, 3)
    local.down(cluster.directory)
    with console(cluster.client_file) as running:  # noqa: F811
        sign_in(browser, running, "view=filling")
        eventually(lambda: "check that the cluster is up" in "".join(texts(browser, ".outage")), "a notice")
        local.up(cluster.directory)
        wait_for(browser, ".files td", "3.pcap")
        wait_for(browser, ".outage[hidden]")


@pytest.mark.parametrize(("view", "how"), [("hunt", "stopped"), ("filling", "paused")])
def test_an_open_page_says_when_its_figures_are_no_longer_live(browser, cluster, admin, running, view, how):  # noqa: F811
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    sign_in(browser, running, f"view={view}")
    wait_for(browser, ".figures dd", "3")
    local.down(cluster.directory) if how == "stopped" else os.killpg(cluster.nodes[0].pid, signal.SIGSTOP)
    try:
        wait_for(browser, ".outage", "Not live: this page is as of")
        assert texts(browser, ".stale .figures dd")[0] == "3"
    finally:
        local.up(cluster.directory) if how == "stopped" else os.killpg(cluster.nodes[0].pid, signal.SIGCONT)
    wait_for(browser, ".content:not(.stale) .figures dd", "3")


def test_a_day_that_cannot_be_reached_is_not_said_to_have_no_data(browser, cluster, admin, running):  # noqa: F811
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    sign_in(browser, running)
    wait_for(browser, ".figures dd", "3")
    local.down(cluster.directory)
    try:
        enter(browser, "src", "10.0.0.1")
        WebDriverWait(browser, 60).until(lambda _: "Waiting for the store" in texts(browser, ".outage")[0])
        assert texts(browser, "header option") == [f"{MONDAY} (unreachable)"]
    finally:
        local.up(cluster.directory)
    wait_for(browser, ".figures dd", "3")
    assert texts(browser, "header option") == [MONDAY]


def test_the_picker_the_badge_and_so_far_follow_the_store(browser, admin, running):  # noqa: F811
    sign_in(browser, running, f"day={MONDAY}")
    wait_for(browser, "header option:checked", f"{MONDAY} (no data)")
    send(admin, MONDAY, 3)
    wait_for(browser, "#version", "so far · 1 file")
    send(admin, MONDAY, 4)
    wait_for(browser, "#version", "so far · 2 files")
    assert texts(browser, ".figures dd")[0] == "7"
    admin.publish(MONDAY)
    wait_for(browser, "#version", "version 1")
    assert (link(browser)["version"].split(",")[-1], texts(browser, "header option")) == (
        f"{MONDAY}:1",
        [MONDAY],
    )
    assert "so far" not in texts(browser, "body")[0]

    send(admin, MONDAY, 5)
    admin.publish(MONDAY)
    send(admin, TUESDAY, 6)
    wait_for(browser, "header option", f"{TUESDAY} (filling)")
    wait_for(browser, "#version", "version 1, superseded")
    assert (texts(browser, "header option:checked"), texts(browser, ".figures dd")[0]) == ([MONDAY], "7")
    click(browser, ".caveat a", "Version 2")
    wait_for(browser, ".figures", "Packets12")


def test_a_published_day_keeps_the_sign_offs_of_its_own_time(browser, admin, running):  # noqa: F811
    for tap in ("east", "quiet", "dead"):
        admin.call(api.SetTap(tap, listed=True))
    send(admin, MONDAY, 3)
    for tap in ("east", "quiet"):
        admin.call(api.SignOff(tap, MONDAY), busy_s=30)
    admin.publish(MONDAY)
    admin.call(api.SetTap("dead", listed=False))
    admin.call(api.SetTap("newcomer", listed=True))
    sign_in(browser, running, "view=filling")
    wait_for(browser, "#version", "version 1")
    states = dict(zip(texts(browser, ".grid .name"), texts(browser, ".grid b + small"), strict=True))
    assert states == {"dead": "no sign-off", "east": "signed off", "quiet": "signed off"}


def test_the_sign_in_form_gives_the_true_reason(browser, cluster, admin, running):  # noqa: F811
    send(admin, MONDAY, 3)
    admin.publish(MONDAY)
    admin.call(api.CreateToken("reader", secret := secrets.token_hex(16), "read"))
    with console(cluster.client_file) as earlier:
        old_link = f"token={earlier.token}"

    open_link(browser, running)
    wait_for(browser, ".sign-in", "a token is needed")
    open_link(browser, running, old_link)
    wait_for(browser, ".sign-in", "from an earlier start of the console")
    enter(browser, "token", secret)
    wait_for(browser, ".figures", "Packets3")

    open_link(browser, running, old_link)
    wait_for(browser, ".figures", "Packets3")
    open_link(browser, running, "view=filling")
    wait_for(browser, ".figures", "Packets included3")
    admin.call(api.RevokeToken("reader"))
    (page,) = wait_for(browser, "body", "unknown or revoked")
    assert texts(browser, ".sign-in button") == ["Sign in"] and MONDAY not in page.text
