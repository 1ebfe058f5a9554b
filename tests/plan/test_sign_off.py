"""A manifest names every tap of which it may lack a file."""

from hypersum.plan.day import Day


def test_a_sign_off_during_a_round_counts_only_if_the_round_has_all_that_the_tap_sent():
    taps = ["early", "early with a late file", "meanwhile", "meanwhile after a last file", "silent"]
    at_cutoff, now = (
        Day("2027-01-04", signed_off=tuple(taps[:2])),
        Day("2027-01-04", signed_off=tuple(taps[:4])),
    )
    assert now.unsigned(taps, at_cutoff=at_cutoff, sent_since={taps[1], taps[3]}) == taps[3:]
